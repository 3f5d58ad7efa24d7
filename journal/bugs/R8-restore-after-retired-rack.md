# R8: after a rack was retired, a restore never ends

Found by an independent test of the operator's tools. 24 of 200 files stayed unreadable.

**Cause.** The restored map had the retired nodes as members. Their absence counted as a mass failure, so they never went out, and the nodes with the blocks never handed them over.

**Fix.** A restore clears each node's incarnation. Nodes that have not registered since do not count toward a mass failure once more nodes than those are up.
Ignoring them from the start was rejected: an operator who starts the nodes slowly would trigger the repair of most of the cluster.

**Test.** `TestRackThatNeverReturnsAfterARestoreIsNoMassFailure`. **Cost.** A rack that is started more than `repair.out_delay` after the others is repaired needlessly.
If half of the nodes or more were retired without replacement, the operator must still remove them.
