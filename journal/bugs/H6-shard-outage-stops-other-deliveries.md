# H6: one shard's outage stops the deliveries of other shards

**Found by** an independent check of recorded requests. With one gateway paused and one shard without a quorum, a device received none of 146 entries of a namespace in a healthy shard.

**Cause.** The refusal of one subscription retired the device's channel before it had another. The attempt at the paused gateway took 2.5 s, which is longer than the limit of one switch in 2 s, so the device left again as soon as it was back. A refused request had the same effect.

**Fix.** `avoidGateway` keeps a channel that still responds until the search has its replacement, as a gateway's request to move already did. Requests wait for the replacement as before.

Treating a silent peer as sharing the outage was rejected: it may be on the side of a partition that has the quorum.

**Test.** `TestAvailableNamespaceIsDeliveredWhileTheDeviceSearchesForAnotherGateway` fails without the fix.

**Cost.** A device holds its old connection during such a search.
