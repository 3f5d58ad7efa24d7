# H7: a removed node keeps running while its first seed is down

**Found by** an independent check of recorded requests. A removed gateway that was started again logged "no leader of group 0 answered" instead of exiting.

**Cause.** Metadata nodes refused its query for the leaders, so it never left its first seed, and no heartbeat reached the leader that would refuse it.

**Fix.** A removed node may list the leaders. The reply holds only terms and addresses of metadata nodes.

**Test.** `TestCachedRemovalAllowsOnlyLeaderDiscoveryAndHeartbeats` fails without the fix.

**Cost.** A removed node's certificate can read those addresses.
