# S112: a crash made the client delete its own conflict copy

**Found by.** A sweep of the seeded sync simulation (seed 300958).

**Symptom.** The deletion counted as the user's resolution, so a stale save then replaced a colleague's revision without a conflict.

**Cause.** A further losing save first removes the previous copy from the disk. After a crash at that point, its absence was taken for a deletion.

**Fix.** The copy durably loses its base before it is removed, and gets it back once its next version is in place.

**Test.** `TestCrashWhileAConflictCopyIsContinuedCommitsNoDeletion`.

**Cost.** One more fsync for each further losing save.
