# J21: a directory move took descendants beyond the path limits

**Found by.** A reading of the manual's limits; an independent test of the metadata path reproduced it.

**Symptom.** The move was accepted, and the descendants could no longer be read or changed by path. It also enabled M1 and M4.

**Cause.** A move rewrites one node, and only that node's path was checked.

**Fix.** Each directory stores an upper bound on the depth and length of the paths beneath it. A creation or move raises the bounds of the ancestors, and stops
at the first one that suffices. A deletion lowers nothing. If a bound would refuse a move, the subtree is read, skipping each directory whose own bound fits,
and the bounds are lowered. A move to a path that is neither longer nor deeper is never checked, so a tree that is already too deep can be moved back.

**Rejected.** Reading the subtree for every move makes renaming a directory of a million files stop its shard. A bound that is never lowered refuses valid moves
for ever.

**Tests.** `TestMoveIsRefusedIfADescendantWouldExceedThePathLimits`, `TestRandomMovesAreRefusedExactlyIfAPathWouldExceedTheLimits` and
`TestVersion1TreeBeyondThePathLimitsCanOnlyShrink`.

**Cost.** One key for each directory, and one cached lookup for each creation. A commit reads at most 16,384 entries to lower bounds; beyond that the old bound
decides. Directories of version 1 have no bound until they are read, so in a larger one an entry of version 1 that was not reached can still exceed the limits,
by at most the length of one valid path.
