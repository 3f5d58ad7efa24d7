# X128: resubscriptions kept a gateway down

**Found by** an independent test of failover. After a pause of the metadata nodes for 4 s, every save at a gateway with 3,250 devices of 30 namespaces still failed 85 s later.

**Cause.** Subscriptions bypassed admission, and each had its own goroutines. They starved the feeds, so the gateway took those for unconfirmed and ended every stream again. Each subscription retried alone about twice a second.

**Fix.** A gateway opens 256 subscriptions per core at once, on channels and over HTTP. It refuses one with an unconfirmed feed before it subscribes. A device retries one subscription for each distinct problem. [The decision](../admitting-subscriptions.md) has the options and figures.

**Tests.** `TestSubscriptionsOpenInTurnsAndDelayNoOtherRequest`, `TestStreamsWithManyCursorsOpenInTurns`, `TestDeviceRetriesOneOfItsSubscriptionsDuringAnOutage`.

**Cost.** After an outage, all but one of the subscriptions of a device start one round trip later.
