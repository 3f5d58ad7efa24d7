# H10: a removed gateway gives its devices a final error

**Found by** an independent check of recorded requests, and by one failure of `TestGatewayIsAddedDrainedAndRemoved` on a loaded machine. A save got `invalid_state: node "gateway-0" was removed from the cluster`, and was not repeated at the other gateway.

**Cause.** Peers refuse a removed gateway's calls a moment before it exits. They used the code FailedPrecondition, which the gateway passes on as a 4xx. A 4xx also claims that the request changed nothing.

**Fix.** The refusal has the code Unavailable. The node still exits, because the control leader refuses its heartbeat ([W2](W2-imported-node-exits.md)).

**Test.** `TestCachedRemovalAllowsOnlyLeaderDiscoveryAndHeartbeats` requires that code, and fails without the fix. `TestCertificates` required the old code; it now requires the new one and the message.

**Cost.** None known.
