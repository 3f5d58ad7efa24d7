# J21: a directory move took descendants beyond the path limits

**Found by.** A reading of the manual's limits; an independent test of the metadata path reproduced it.

**Symptom.** The move was accepted, and the descendants could no longer be read or changed by path. It also enabled M1 and M4.

**Cause.** A move rewrites one node, and only that node's path was checked.

**Fix.** Each directory counts its children by the depth and the length of the longest path through them. A creation, move or deletion updates the parent, and
continues upward while a maximum changes. A move to a path that is neither longer nor deeper is never checked, so a tree that is already too deep can be moved
back.

**Failed attempt.** One upper bound for each directory, which a move lowered by reading the subtree, caused [M22](M22-subtree-measurement-stalls-shard.md) and
[M23](M23-valid-move-refused.md).

**Tests.** `TestMoveIsRefusedIfADescendantWouldExceedThePathLimits`, `TestRandomMovesAreRefusedExactlyIfAPathWouldExceedTheLimits` and
`TestVersion1TreeBeyondThePathLimitsCanOnlyShrink`.

**Cost.** One key for each directory, which each creation, move and deletion in it rewrites. Entries of version 1 are not counted, so a move reads up to 16,384
of them. In a larger tree, one that was not reached can still exceed the limits, by at most the length of one valid path.
