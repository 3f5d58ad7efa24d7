# A15: a revoked device committed as a partition ended

**Found by.** An independent test of recorded client histories.

**Symptom.** Commits sent 8 s after the revocation were acknowledged.

**Cause.** The shard became reachable before the revocation arrived.

**Fix.** Made earlier: the leases of [revocation.md](../revocation.md) make the request wait for current accounts. In the original reproduction 0 of 320 commits
are acknowledged.

**Tests.** `TestResumedGatewayRefusesWhatWasRevokedDuringItsPause` covers an expired lease.
