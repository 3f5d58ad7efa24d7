# H20: an outage explained copies that the stopped member never had

**Found by** an independent test of the fix for [C60](C60-outage-ends-a-suspicion.md).

**Symptom.** Blocks were saved while one member was down, and another member lost them in a crash. After two more faults the cluster was `healthy`, and `node remove` dropped the last copies of 727 of 1,000 files.

**Cause.** The check found two copies and attributed the third to the stopped member, which counted when it returned.

**Fix.** The map records that a check skipped a holder. Until the members have merged every block, the return of a holder makes the partition suspect again, in the same map version. A check that began before a return ends no suspicion, and a copy on a node that is marked down does not confirm the count of live ones.

**Removed.** Two rules that tried to tell which stopped members had all blocks. No check can know that.

**Rejected.** Waiting for three copies: after the loss of a rack, the removals that start the repair would need `--force`.

**Tests.** `TestPartitionIsSuspectAgainWhenAHolderThatMissedItsCheckReturns`, `TestCheckThatBeganBeforeAHolderReturnedEndsNoSuspicion`, `TestOnlyCopiesOnHoldersThatAreUpConfirmTheCountOfTheMap`.

**Cost.** One more automatic check after such a return, and a flag in the partition records of version 3.
