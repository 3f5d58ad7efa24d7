# S63: deleting an open file on FUSE was committed as a rename

**Found by.** An independent test of failures that users of similar systems report.

**Symptom.** The file could not be undeleted by name.

**Cause.** `.fuse_hidden…` and `.nfs…` were synced.

**Fix.** They are ignored, so the deletion is committed once the file is closed.

**Test.** `TestHiddenNamesOfDeletedOpenFilesAreNotSynced`.

**Cost.** None known.
