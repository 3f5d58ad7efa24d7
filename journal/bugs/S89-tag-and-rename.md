# S89: an edit that keeps size and mtime, plus a rename, passes for damage

**Found by.** An independent test of the fixes.

**Symptom.** While sync was stopped, a tag editor did both, and the file became a conflict copy.

**Cause.** The fix of S67 lets a move explain a new ctime.

**Proof that no fix exists.** The metadata equals that of a renamed file with bit rot, which must not be committed.
Both have the same inode, size and mtime, and the ctime of the rename. Only the bytes differ, and judging them by their pattern would commit some damage.
The client keeps both versions as a listed conflict, which the script checks.

**Test.** `TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit` has that case.

**Cost.** One needless conflict copy; nothing is lost.
