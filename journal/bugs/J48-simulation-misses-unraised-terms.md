# J48: the Raft simulation missed a recovery that raises no terms

The journal of [restart recovery](../restart-recovery.md) recorded that only one scripted test caught this mutation, and no random seed.

**Cause.** Random faults rarely hold a message across a whole recovery. The gap had since grown: replica incarnations block the same race, so the scripted test passed with the mutation too.

**Fix.** `TestRandomMessagesHeldAcrossARecoveryBreakNoPromise` draws roles, delays and partitions for that race, and disables incarnations for even seeds.
With `minimum_term` removed from the recovery's probes, 38 of its 100 seeds fail. Without the mutation, 2,000 seeds pass.

**The fault budget.** A model that had not written them compared `isRepaired` and `hasFullMembership` with the manual. They count a node until it has durably recovered,
or has been replaced and every voter knows that, as documented. The failing runs that led to those edits were not kept, so they could not be reviewed.

**Cost.** None outside the tests.
