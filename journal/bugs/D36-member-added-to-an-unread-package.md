# D36: a stale save of a whole package deleted an added member

**Found by.** An independent test of the sync client.

**Symptom.** A colleague's new photo was deleted without a conflict, if it had been moved in, or if the other files were unchanged or extended.

**Cause.** A move did not pin the package, and only a save with a new file was checked for deletions.

**Fix.** A move pins the packages at both ends. Any write to an unread package, with the deletion of a file that this device did not save, is stale.

**Test.** `TestStaleSaveOfAWholePackageKeepsAnAddedMember`; for the other side, `TestRotationOfOwnFilesInAnUnreadPackageIsNoConflict`.

**Cost.** None known.
