# `fsck` reported damage without a fault

**Found by** an independent test of the block path.

**Symptom.** With 4 MiB blocks at the minimum rate, a healthy node was skipped.

**Cause.** Requests waited in the node's disk scheduler for longer than their timeout of one minute.

**Fix.** An inspection, and the check before a handoff, wait for up to six hours while the node is up. Every maintenance call ends when the map shows its node as down.

**Tests.** `TestInspectionWaitsForABusyNodeWhileItIsUp`.

**Rejected.** Smaller requests: one block per worker can still exceed any short timeout during a repair.
