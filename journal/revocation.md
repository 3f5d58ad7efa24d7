# Revocation at a partitioned gateway

## What a revoked device could do

A gateway trusts its cached tokens for `gateway.max_account_age`, one hour, without contact with the control group.

| The gateway reaches | Before | Now |
|---|---|---|
| Some metadata nodes, but no voter of the control group. With 20 metadata nodes that can be most shards | Read, write, watch and change members for an hour | Nothing after a few seconds |
| Only storage nodes | Finish a download in progress, of any size. Every new request needs a shard | The download ends at its next access check |
| Anything, with an administrator's token | Call `force-recover` without a time limit | Limited like other requests. Only `cluster status` is exempt |
| A shard with a quorum, through nodes that are all cut off from the control group | Use that shard for an hour | Nothing after a few seconds if the revocation was acknowledged; see below |

It could never create a device, an invitation or a link: the control group checks the actor itself.

## Options

| Option | Cost |
|---|---|
| `max_account_age` of 5 s | A slow election or any outage of the control group stops all saves and closes 60,000 streams |
| Copy revocations into every shard | 64 Raft entries for each, and a shard that the copy cannot reach is the last row again |
| Feeds carry the account version, and a gateway that is behind stops serving | Disconnects all of its devices to exclude one |
| **Any metadata node relays the gateway's read of the accounts** | One RPC method, used only while the leader does not answer. Chosen |

The relay follows from the first row: a gateway can serve data only through metadata nodes, so those nodes can also bring it revocations.
The read is linearizable and also updates the map.

## Gossip and confirmation

I had called the last row impossible to improve. That was true only of a part of it. Tests showed four avoidable cases:

| Case | With the relay alone | Now |
|---|---|---|
| The gateway reaches a follower of the shard, and only another voter of the shard reaches the control group | Not delivered | Within 3 s over three hops, on a simulated network |
| The control group fails after the commit, before the gateway has read it | Not delivered: the relay needs a quorum | 0.43 s after a path of two hops appeared, in one run of real processes |
| A complete partition, with a gateway and a shard's quorum on the other side | 204, although the token still worked | 503, naming the gateways and shards |
| No fault | 204 after 8 ms; another gateway then still accepted the token | 204 after 52 to 81 ms in ten calls; every gateway refuses the token |

**Gossip.** Gateways and metadata nodes keep the last 4,096 account changes. A node without contact with the control group for 1.5 s reads them from all
the others every 0.5 s. Committed changes are valid from any source, so this needs no quorum. A gateway that is further behind than its peers can supply
answers 503. A healthy cluster sends no gossip, and a request gains two atomic loads. The relay stays, because only a linearizable read can reset the cache age.

**Confirmation.** A revocation is acknowledged when every gateway has it, or else when every quorum of every shard includes a node that has it.
A gateway that uses a shard is connected to one of its quorums, so gossip reaches it. The partition therefore makes the revocation unavailable, and not the saves.

| Rejected | Reason |
|---|---|
| Wait for every gateway | One dead gateway would fail all revocations |
| Count the voters in the map | After `out_delay` the map names replacements, while the partitioned voters still form the shard. The shard's leader names the members instead |
| Serve only while a majority of all metadata nodes answers | Stops the saves of a shard that has its quorum |
| Full account caches on metadata nodes | Revoked sessions accumulate without a bound, and the leader would serve twice as many loads after a restart |

## What remains

If no path connects the two sides, the gateway receives the same messages whether the control group has stopped or has just revoked the device.
It must save in the first case (DESIGN section 2), so it accepts the device in the second. No design avoids that. The revoker gets 503,
and `gateway.max_account_age` bounds the time. Only that bound applies in two more cases: if the confirming voters restart inside a partition
before any gossip, because they keep the changes in memory, and at a gateway that was removed from the map but still runs in a partition.
Removing the user from a namespace is checked by its shard, and does not depend on any cache.

A download now also ends when its shard is unavailable for longer than an election. Clients resume it with `Range`.

## Audit records of retries

A shard replays the result of a retried change of members, lock or purge, and the gateway audited it again. Skipping the record on a replay
would lose it if the first gateway crashed in between, so the control group deduplicates it by the idempotency key. It does so only for a
day: a shard forgets keys after 7 days, and an old key would otherwise execute an action without a record.
