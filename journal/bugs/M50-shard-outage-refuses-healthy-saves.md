# M50: the outage of one shard refused the saves of others

**Found by** an independent test of the fix for C27.

**Symptom.** When a shard lost its quorum, a gateway with 120 commits/s for it answered 429 to saves of healthy shards.

**Cause.** The silent feed counted as an overload. The requests for its shard then filled the lowered limit of the gate.

**Fix.** Only a feed whose confirmations arrive late twice within 5 s lowers the limit. A dead shard sends none, and a failover ends with one.

**Test.** `TestFeedsAreLateAfterADelayButNotInAnOutage`, and `test/repro/delivery/M50-*`.

**Cost.** The gate reacts to an overload one late confirmation later.
