# S173: recreating one's own directory in a package conflicted

**Found by.** An independent test of the fixes.

**Symptom.** A conflict was listed although no colleague's file was deleted.

**Cause.** The fix of D53 recorded every deleted directory.

**Fix.** Only one with another device's file counts.

**Test.** `TestRecreatedOwnDirectoryOfAnUnreadPackageIsNoConflict`.

**Cost.** None known.
