# S94: a hard link in a sibling's ignored directory blocks a deletion

**Found by.** An independent test of the fixes.

**Symptom.** `rm` was reported as a move.

**Cause.** The fix of S43 finds moves by inode.

**Fix.** None. A link and an unlink leave the same disk as a move. `resolve --confirm-deletes` commits it.

**Test.** None.

**Cost.** A needless question; nothing is lost.
