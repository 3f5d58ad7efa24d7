# U21: a restore undid the revocations that the surviving gateway had missed

**Found by** an independent test of the fix of [J5](J5-recovery-undoes-revocations.md).

**Cause.** A revoked link or a removed member was sent once, to the gateways that were up. One that restarted or joined later never got it.

**Fix.** Each gateway fetches the new records of the others when it starts, and then every 5 s.

**Tests.** `TestGatewayFetchesMissedRevocationsWithoutEvictingItsOwn` and `test/repro/recovery/U21-*`. The former fails without the fetch, but passes if a gateway never starts it; `TestNewGatewayStoresAnEarlierRevocation` fails then.

**Cost.** One request to each other gateway every 5 s. Sessions are not fetched: the accounts, which a starting gateway loads, keep a revoked session until it has expired.
For a kind that has 100,000 records, see [R62](R62-full-list-fetched-no-revocation.md).
