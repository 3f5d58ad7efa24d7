# S94: an older hard link blocked a deletion

**Found by.** An independent test of the fixes.

**Symptom.** `rm` was reported as a move to an ignored cache of another synced directory. The same held within one directory.

**Cause.** Any omitted entry with the inode counted as the destination of a move.

**Fix.** It does not if the link count has fallen since the last scan, or if no directory above it has changed since the file was last present.

**Test.** `TestMovesBetweenSyncedDirectories`.

**Cost.** If the file is deleted while sync is stopped and the cache has changed too, the deletion still needs confirmation.
