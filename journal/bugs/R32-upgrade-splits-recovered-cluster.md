# R32: nodes that missed a forced recovery in a cluster that 0.1.0 restored never rejoined

Found by an independent test of the fix of [R20](R20-old-disk-after-restore-by-release.md), which caused it. Every group stayed at one voter of three.

**Cause.** Those nodes derive their lineage from an earlier history ID, and two derived lineages have no order.

**Fix.** When the control leader records the derived lineage, it also lists those of the history IDs that the audit log shows since the last restore. A node with one of them moves its data aside and rejoins.

**Test.** `TestNodesThatMissedAForcedRecoveryRejoinAfterTheUpgrade`. **Cost.** A field in the map of version 3, and one scan of the audit log back to the restore.
