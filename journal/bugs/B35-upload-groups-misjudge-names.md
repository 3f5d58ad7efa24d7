# B35: upload groups missed uppercase shapefiles, and refused an unrelated file

**Found by.** An independent test of the fixes.

**Symptom.** `ROADS.SHP` replaced its original while `ROADS.DBF` became a conflict copy. A text called `travel-journal` was refused as a log.

**Cause.** Both decisions went by lowercase suffixes alone.

**Fix.** Uppercase shapefiles are groups in every client. A separate SQLite log is recognized by its magic number. A conflict name leaves room for a log's suffix.

**Test.** `TestUploadsAfterADownload`.

**Cost.** None known.
