# T123: one cut link between sites failed saves in both of them

**Found by** an independent test of sites.

**Symptom.** For as long as the link was cut, the gateways at its ends answered 503, or nothing for over 15 s, for the shards that were led across it. Those were a third of all shards.

**Cause.** A gateway reaches a slow metadata node through the fastest one. That is in its own site, and so behind the same link.

**Fix.** The relay to another site is outside the gateway's site, if such a node is fast.

**Tests.** `TestRelayToAnotherSiteAvoidsTheLinkOfTheCallersSite`, and `test/repro/metadata/T123-*`.

**Cost.** A relayed request crosses between sites twice.
