# B34: Keep copy separated an uploaded database from its log

**Found by.** An independent test of the fixes.

**Symptom.** Only the log took its name, and the database kept its conflict name.

**Cause.** If only the log had an original, the log was marked as the conflict.

**Fix.** Only the primary file is marked, as a conflict of its deleted predecessor.

**Test.** `TestUploadsAfterADownload`.

**Cost.** Without such a predecessor the copies have conflict names, but are not listed as a conflict.
