# B31: Replace for all files discarded a colleague's log

**Found by.** An independent test of the fixes.

**Symptom.** No prompt named the colleague, and his rows were only in the history.

**Cause.** A file that the browser had never downloaded had no unseen edits.

**Fix.** If the primary file was downloaded, another user's log, or a later edit of another companion, makes the upload a conflict copy.

**Test.** `TestUploadsAfterADownload`.

**Cost.** None known.
