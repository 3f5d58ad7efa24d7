# X614: devices changed gateways every 2 s while a gateway and a shard were down

**Found by** a developer, who read the code of [X128](X128-resubscriptions-keep-a-gateway-down.md)'s fix. Each watcher of the unavailable shard made a handshake and subscribed to all its namespaces again, every 2 s until the outage ended.

**Cause.** A gateway reports an outage as shared only if every peer confirms it. A silent peer may be behind a partition together with the shard's quorum, and a gateway cannot tell that from a dead one. So its devices tried all gateways in turn, including those that it knew to lack the shard.

**Fix.** Only the device can find out whether it reaches the silent gateway. The gateway names its silent peers in a new frame, if all others lack the same backends, it still has a shard, and at most half of the gateways are silent.
The device keeps its channel, requests the namespace from those peers every 2 s, and moves to the first that serves it. A device asks for the frame in its upgrade, so an earlier client never receives it.

Rejected: ignoring silent peers, or a growing interval between moves. Both leave a device without entries for more than 5 s when the silent gateway has the shard.
The first version moved to any silent gateway that answered `GET /v1/me`. By reading, a slow election after the partition of a site would then have sent every watcher to the gateways that were cut off.

**Tests.** `TestDeviceStaysDuringAShardOutageUntilASilentGatewayHasTheShard`, which fails with the earlier SDK, and `TestSilentPeersAreNamedOnlyIfAllOthersShareAPartialOutage`. There is no script.

**Cost.** A move to a silent gateway that has the shard takes one more handshake. A device that knows none of those URLs, as behind a proxy, and a device of an earlier release still move every 2 s, because they cannot choose their gateway.
