# D43: deleting a directory deleted an uploaded swap file

**Found by.** An independent test of the sync client.

**Symptom.** A colleague's file that no device syncs was deleted with its directory.

**Cause.** Its name was taken as proof that it held no data.

**Fix.** A swap file, and a file whose size does not fit a lock file or a shared-memory index, keeps its directory.

**Test.** `TestDeletionOfADirectoryKeepsUploadedDataWithAnIgnoredName`.

**Cost.** None known.
