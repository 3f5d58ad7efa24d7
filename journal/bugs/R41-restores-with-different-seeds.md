# R41: a restore with other seeds resumed an interrupted one

**Found by** an independent test of the recovery fixes, as a lead. `test/repro/recovery/R41-*` showed it: the second restore reported success, and the cluster stayed unhealthy.

**Cause.** An attempt adopted the lineage of any unfinished one. With other nodes it planned other voters, and each replica kept the membership of whichever request came first.

**Fix.** A bootstrap or restore is refused if an existing replica has a member that it does not plan. For groups that do not exist yet, the deciding voter of [R19](R19-concurrent-bootstraps.md) gets the whole plan first, and accepts one plan for each lineage.

**Rejected.** A hash of the plan in the lineage, which would take bits from its random part.

**Tests.** `TestInterruptedAttemptIsResumedOnlyWithItsNodes`, `TestNodeAcceptsOnePlanForEachLineage`.

**Cost.** To continue with other nodes, the operator must empty all of them. So must one whose two simultaneous attempts had different deciding voters and refused each other.
