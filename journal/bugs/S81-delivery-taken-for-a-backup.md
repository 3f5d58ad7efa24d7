# S81: a newer delivery was taken for a backup

**Found by.** An independent test of the fixes.

**Symptom.** After `tar x`, its edits and new files got conflict names.

**Cause.** The fix of S35 took any mtime before the previous run for evidence.

**Fix.** Evidence is a file that is older than its base. Other entries are doubted only after two such files, or one when all inodes are new.

**Test.** `TestNewerDeliveryWithNewInodesIsNoBackup`.

**Cost.** A backup with no older file needs other evidence; see S35.
