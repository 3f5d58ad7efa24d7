# R6: after a second forced recovery, nodes keep the discarded map

Found by an independent test of the operator's tools. Two recoveries started from different replicas. Every save then got 503 until the gateways were restarted.

**Cause.** Both added 2^32 to the same map version, and nodes ignore a lower version.

**Fix.** A new history starts above the map version, GC epoch and recovery epoch of every [witness](R12-force-recover-overrides-majority.md). The upper half of its version, the history number, is also at least
the seconds since 2026, for the case that no witness is left. Letting nodes accept a lower version was rejected: partition versions, pins and waiters all rely on the order.

If the first recovery's only survivor returns empty, the old replicas elect leaders by themselves. Status now reports that, and `force-recover` treats those groups as stopped.
A reply of such a control leader no longer counts as a confirmation of a gateway's accounts (`TestLeaderOfAnEarlierHistoryConfirmsNoCache`).

**Test.** `TestSavesResumeAfterASecondForcedRecoveryFromOtherReplicas`. **Cost.** After a recovery `map_version` exceeds 2^53, so a JSON parser that uses doubles rounds it.
