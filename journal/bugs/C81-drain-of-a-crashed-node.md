# The wait for a drain succeeded when the node crashed

**Found by** reading the code. It was shown against a scripted gateway, not on a cluster.

**Symptom.** After a restore, a node can hold blocks that the table does not assign to it. `node drain --wait` exited 0 if such a node was down, was opening its store, or had not yet reported to a new control leader. A crash with assigned partitions already gave exit status 1.

**Cause.** The block count was ignored for a stopped node, and a missing report counted as 0 blocks.

**Fix.** The wait succeeds only on a report of an open, empty store.

**Tests.** `TestCrashOfANodeWithUnassignedBlocksDoesNotEndTheWaitForItsDrain`.

**Cost.** The wait fails after a minute for an empty node that stopped before the current leader had its report.
