# M4: unbounded depth stopped a shard, and could overflow the stack

**Found by.** An independent test of the metadata path.

**Symptom.** After 250 moves had nested a directory 16,000 levels deep, a commit that changed nothing delayed another namespace's saves by 61 s.

**Cause.** Moves did not check descendants, and `findByID` recursed to the root for each operation.

**Fix.** The fixes of [J21](J21-move-beyond-path-limits.md) and [M3](M3-commit-by-path-stalls-shard.md). The walk to the root is a loop, because trees of
version 1 may already be that deep.

**Tests.** `TestMoveIsRefusedIfADescendantWouldExceedThePathLimits` and `TestCommitWithTooManyLookupsIsRefused`.

**Cost.** None beyond theirs.
