# D52: reading back a stale package save counted as reading the revision

**Found by.** An independent test of stale saves.

**Symptom.** A colleague's revision was replaced without a conflict, although the application had read only bytes that it wrote.

**Cause.** A package that is moved in from outside has no write events, and reads during the scan were applied before its changes. A read of a committed temporary member counted for the whole package.

**Fix.** A change without an event precedes the events of its scan. A file that was created here since the revision arrived is no part of it, so a read counts only for that file.

**Test.** `TestReadingBackAPackageSaveIsNoReadOfTheRevision`, `TestEditOfAnOwnNewFileInAnUnreadPackageIsNoConflict`.

**Rejected.** Ignoring reads of every file that this device authored would make a conflict whenever a colleague has only added a file.

## Across a restart or a further revision

**Cause.** The set of created files was in memory, and each revision of the package emptied it.

**Fix.** It is stored, and lasts until the package is read. A file leaves it when another device revises that file. The new files of the first scan join it,
and a read that only the atime shows counts as one with an event does.

**Test.** `TestReadOfACreatedMemberNeverCountsForThePackage`, `TestCreatedMemberConflictsOnlyWithARevisionOfItself`.

**Rejected.** Deriving the set from revision numbers at start-up cannot see a revision that only deleted a file.

**Cost.** One key of the sync state, in version 4, for each such file.
