# X124: a gateway that was cut off held requests for 5.5 s

**Found by** an independent test of failover. The manual promises status 503 after 2 s.

**Cause.** After the account lease had expired, a request waited for four failed gossip rounds of 1.5 s each. Its watchdog did not know a shard yet, so it did not end the wait.

**Fix.** The watchdog ends that wait once every shard is isolated. [The decision](../admitting-subscriptions.md) has the options and figures.

**Test.** `TestRequestWaitsForTheAccountLeaseOnlyWhileAShardMayRenewIt`.

**Cost.** In an outage of all metadata nodes of 4 to 9 s, a request now gets 503 where it could have outlasted the outage.
