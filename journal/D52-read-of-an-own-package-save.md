# D52: reading back a stale package save counted as reading the revision

**Found by.** An independent test of stale saves.

**Symptom.** A colleague's revision was replaced without a conflict, although the application had read only bytes that it wrote.

**Cause.** A package that is moved in from outside has no write events, and reads during the scan were applied before its changes. A read of a committed temporary member counted for the whole package.

**Fix.** A change without an event precedes the events of its scan. A file that was created here since the revision arrived is no part of it, so a read counts only for that file.

**Test.** `TestReadingBackAPackageSaveIsNoReadOfTheRevision`, `TestEditOfAnOwnNewFileInAnUnreadPackageIsNoConflict`.

**Rejected.** Ignoring reads of every file that this device authored would make a conflict whenever a colleague has only added a file.

**Cost.** The created files are not stored. A restart or a further revision between the creation and the read makes that read count again.
