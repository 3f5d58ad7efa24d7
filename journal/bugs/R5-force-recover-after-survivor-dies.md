# R5: force-recover hangs if a survivor dies during it

Found by an independent test of the operator's tools. Already fixed: see [lost-quorum.md](../lost-quorum.md) and `TestForcedRecoveryCanBeRepeatedAfterASurvivorDies`. The reproduction passes.

If the source died instead, the repeated command found no replica. The other survivors had left the group in memory, and kept their replicas only on disk, until a restart.
A node now reports such a replica to a forced recovery, which can start from it. `TestForcedRecoveryCanBeRepeatedAfterItsSourceDies` shows that. It costs nothing.
