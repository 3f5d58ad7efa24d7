# Partitions stayed `reconciling` on full nodes beside empty ones

**Found by** following a lead from an independent test.

**Symptom.** Another program filled two of ten disks. After saves and a restart of a third node, 2 and 43 of 256 partitions were still reconciling after 40 s, with no move in progress.

**Cause.** A full member cannot take the blocks that went to standbys. Placement relied on shedding to give it space, but a node sheds only until its own partitions would fill 90% of its capacity.

**Fix.** A full node that no move relieves gives up the partitions that wait only for full members: a tenth of its partitions at a time, and at least 16.

**Tests.** `TestPartitionsLeaveAFullMemberThatCannotReconcile`.

**Rejected.** Moving them all at once would empty the old nodes of a full cluster onto new ones, and a rebalance would move them back.

**Cost.** A disk that is full only briefly can lose a few partitions.
