# C2: force-recover hangs with a restarted survivor

Found by an independent test of the cluster. Already fixed: see [lost-quorum.md](../lost-quorum.md) and `TestForcedRecoveryIncludesSurvivorThatWaitsInRestartRecovery`. The reproduction passes.
