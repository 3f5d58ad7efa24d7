# C26: a half-failed node kept its shards down

**Found by.** A review of release 596f63c.

**Symptom.** A leader that gateways could not reach, or whose disk was slow, stayed leader, and the cluster was `healthy`.

**Fix.** Made earlier: [half-failed-machines.md](../half-failed-machines.md).

**Tests.** `TestLeadershipLeavesAHalfFailedNodeAndAnAlarmNamesIt` and `TestGatewayStopsBeingReadyOnlyIfOthersReachStorage`.
