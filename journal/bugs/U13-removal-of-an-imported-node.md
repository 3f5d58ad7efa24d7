# An imported node was removed with the only copies

**Found by** an independent test of the operator's tools.

**Symptom.** The node crashed during its handoff. `node remove` exited with 0 while `lost_blocks` was raised.

**Cause.** The check consulted only the partition table, which does not say what an imported disk holds.

**Fix.** While any block is lost or unchecked, a storage node is removed without `--force` only if it is up and reports no block. `node remove` and `node drain --wait` wait for that report.

**Tests.** `TestNodeWithUnlistedBlocksIsNotRemovedWhileBlocksAreLostOrUnchecked`.

**Rejected.** Listing imported nodes as unmerged would have left [the same gap after a restore](H19-removal-after-a-restore.md).

**Cost.** In a cluster with lost blocks, every dead storage node needs `--force`.
