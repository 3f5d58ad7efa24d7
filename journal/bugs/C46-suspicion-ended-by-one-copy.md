# A brief return ended the protection of a last copy

**Found by** an independent test of the fix for [the removal of a last valid copy](H5-last-valid-copy-removed.md).

**Symptom.** The last holder started and stopped again during the repair. The cluster became `healthy`, and the node was removed without `--force`.

**Cause.** The automatic check ended a suspicion as soon as each block had one copy, although the map counted three.

**Fix.** A partition stays suspect while a block has fewer copies than the map counts. It is checked again when its members have reconciled.

**Tests.** `TestPartitionStaysSuspectWhileABlockHasFewerCopiesThanCounted`.

**Rejected.** Waiting for three copies: after the loss of a rack, the removals that start the repair would need `--force`.
