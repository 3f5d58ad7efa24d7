# X125: the gateway of a site that was cut off stayed ready

**Found by** an independent test of failover. The gateway refused every save, and `/readyz` still answered 200 after 30 s.

**Cause.** Readiness used the latency of the fastest metadata node, which was in the same site.

**Fix.** A gateway is cut off if it lacks every shard and most metadata nodes, while a peer has a shard or half of the gateways are unreachable. It then also sends its devices away. [The decision](../admitting-subscriptions.md) has the options.

**Tests.** `TestLossOfASite`, `TestOnlyTheMinoritySideOfAPartitionIsCutOff`.

**Cost.** The last of three sites cannot tell the loss of the others from a partition. A forced recovery there must name a gateway directly, or use `--seeds`, because the load balancer has no ready one.
