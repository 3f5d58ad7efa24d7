# U1: a lock file that the release had downloaded blocked its document

**Found by.** An independent test of upgrades.

**Symptom.** After the upgrade, no revision of the document arrived.

**Cause.** The name is now ignored, so the copy passed for a local application's lock.

**Fix.** Before its first scan, the client removes such files if it had downloaded them and they are unchanged.

**Test.** `TestLockFileThatAFormerClientDownloadedBlocksNothing`.

**Cost.** The state does not record who made a symlink, so a committed lock of a local Emacs is removed too, once.
