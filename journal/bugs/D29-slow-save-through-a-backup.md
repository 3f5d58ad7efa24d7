# D29: a slow stale save through a backup name gave no conflict

**Found by.** An independent test of the sync client.

**Symptom.** An application renamed the document, wrote for longer than `--delete-delay`, and deleted the backup, which had a colleague's unread revision.

**Cause.** The rename was remembered only if a successor already had the path.

**Fix.** That condition is removed, so a rename counts as a deletion does.

**Test.** `TestSlowSaveThroughABackupNameIsAConflictUnlessReloaded`.

**Cost.** A new file at the former name of an unread one, within 10 minutes, is listed as a conflict.
