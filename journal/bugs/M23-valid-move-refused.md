# M23: a valid move of a large directory was always refused

**Found by.** An independent test of the fixes.

**Symptom.** A directory of 17,000 files that had once held a very deep subtree got `invalid_path`.

**Cause.** The first fix of J21 kept a stale bound if it could not read the whole directory.

**Fix.** [Exact counts](J21-move-beyond-path-limits.md), which a deletion lowers.

**Tests.** `TestLargeDirectoryMovesAfterItsDeepSubtreeIsDeleted`.

**Cost.** That of J21.
