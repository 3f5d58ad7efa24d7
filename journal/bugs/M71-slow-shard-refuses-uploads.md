# M71: a slow shard makes a gateway refuse slow uploads to other shards

**Found by** a test of the cost that [M51](M51-one-stall-refuses-slow-uploads.md) records.

**Symptom.** A majority of one shard's voters was paused for 0.7 s in every second. Of 2,400 uploads to another shard, 120 per second and 1 s each, 823 got 429.
None did when only the leader was paused, and no commit without a slow body did. Each case ran once.

**Cause.** A feed that is late repeatedly lowers the limit of the whole gate to its mean completions per interval. A slow request counts for up to three intervals, so the limit falls to its minimum.

**Fix.** Each shard has its own semaphore, whose limit follows only that shard's queue; see [admission by queueing delay](../admission-by-queueing-delay.md). All 2,400 uploads now succeed.

**Tests.** `TestStalledShardDoesNotDelayOtherShards` and `test/repro/delivery/M71-slow-shard-refuses-uploads-to-other-shards`.
