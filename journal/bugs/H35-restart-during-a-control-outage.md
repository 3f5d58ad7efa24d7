# H35: a restart during an outage of the control group stopped saves

**Found by** an independent test of the metadata service, with ten metadata nodes. Nothing was lost, and saves resumed with the control group.

**Cause.** A restarted storage node served only after its registration. A restarted metadata node has no account changes, so its answer did not renew a gateway's account lease.

Both fixes need cluster version 4.

## The account lease

A revocation that some gateway has not confirmed is now acknowledged only after every shard has committed its account version (key `v`).
A gateway renews its lease if a linearizable read of any shard gives a version that it has. It then has every acknowledged revocation: either it confirmed that revocation, or loaded it at its start, or the shard has its version.
A gateway that is behind gets no lease. It uses this path only after it has read the control group at version 4, which gives it the revocations that were acknowledged under the earlier rule.
The cost is one Raft entry per shard and revocation, while any gateway is down or removed.

| Rejected | Reason |
|---|---|
| Count the answer of a restarted metadata node | It may have confirmed a revocation that it has forgotten |
| That node first reads the changes from a majority of its peers | It never recovers if a majority restarts together, and it races with a confirmation in progress |
| The confirmed version on each node's disk | It needs its own rule for a disk that was rolled back. Raft already has one |

## The storage node

After 2 s without a registration, the node takes the newest map that any metadata node has, and serves writes, pins and reads.

| Risk | Protection |
|---|---|
| The map's GC epoch is below that of a forgotten pin | The node marks, sweeps and repairs nothing until it is registered, and takes its lowest stamp from that map, as before. A low epoch in a reply only makes the shard refuse the commit |
| It confirms a write under a partition version that a reconciliation has already passed | Before it answers a listing, sends a report or raises its fence, it stores its map's version in `map-floor.json`. It accepts no earlier map, and none of another history |
| The disk is empty or old, or the node runs twice or elsewhere | It applies the registration's own test to the cached map, and waits unless only its incarnation would change. Its disk generation does not advance, so the registration still detects an old disk |

Reading the epoch from a shard's fence was the first idea. It is not enough: a pin carries the map's epoch, which can be above every fence, and the node needs the partition table too.
Storing the floor at every change of the map would put an fsync in the heartbeat loop.

A node that cannot write the floor deletes it, and then waits at its next start. A disk that was rolled back within one recorded generation, about a minute, has an earlier floor too; the registration does not detect that case either.
A restarted gateway still waits for the control group, because it has no accounts. Its devices use the other gateways.

**Tests.** `TestSavesContinueAfterRestartsWithoutTheControlGroup`, `TestShardRenewsOnlyTheLeaseOfAGatewayWithEveryAcknowledgedRevocation`, `TestCachedMapMustReachTheFloorAndDescribeTheDisk`, `test/repro/metadata/H35-*`.
