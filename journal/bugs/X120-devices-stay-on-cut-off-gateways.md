# X120: devices stayed on the gateways of a site that was cut off

**Found by** an independent test of failover. Entries took 9 s on idle cores.

**Cause.** Each failed subscription spent one of the three tokens that limit the moves of a device. After one move, to the other gateway of the same site, it could not move for 2 s. That gateway then held its requests ([X124](X124-cut-off-gateway-holds-requests.md)).

**Fix.** A move costs one token, and goes to another site first ([X121](X121-search-waits-for-each-paused-gateway.md)). [The decision](../admitting-subscriptions.md) has the figures.

**Test.** `TestLeavingAGatewayCostsOneTokenForAllItsSubscriptions`.

**Cost.** In an outage that the gateways do not report as shared, a device with many namespaces now makes three quick moves, like one with a single namespace.
