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

## Leases

The argument above assumed that a gateway runs. With a gateway paused across a revocation, which was acknowledged through the shards' quorums, and 28 requests waiting in its sockets,
19 were not refused as expected after it resumed: among them a purge, a backup and a forced recovery. It served them before its next heartbeat. The cache age did not help, for two reasons:
its limit was an hour, and a reply that had waited in a socket reset it.

| Option | Verdict |
|---|---|
| A linearizable read of the control group for each request | Exact, and free of clocks. It stops saves during an outage of that group and puts 9,000 reads/s on it. **Chosen for administration, accounts and grants of membership** |
| A fence: each shard commits the account version, and refuses requests of a gateway that is behind | Free of clocks, but it covers neither `/v1/me`, block uploads nor streams, so it needs a lease as well. It also refuses uploads of other users that began before the fence. Not built |
| A lease from heartbeats | A deposed leader answers heartbeats, and an outage of the control group ends it |
| **A lease of 4 s from either a linearizable read or a gossip round that a majority of one shard answered** | Chosen for all other requests |

Confirmation leaves a revocation in every quorum of every shard, so one shard's majority knows all acknowledged ones. A gateway that can save anything reaches such a majority,
unless the control group is down and a partial partition is in effect as well. The lease counts from the start of the read. Its age is the greater of the monotonic and the wall
clock's, so it also covers a suspended machine, and a wrong wall clock can only shorten it. No two machines' clocks are compared. The cost is one read per gateway and second.

After the lease expires, requests and deliveries wait for four gossip rounds, and not for a time, because a pause would use that up. Then they get 503.
Status and the recovery commands must work without any quorum: they wait in the same way, and then use the cache for the token of the operator. Removing a member also needs only the lease,
because it is the one way to end access during an outage of the control group.

A hypervisor that freezes both clocks of a gateway can extend its lease: by at most 4 s of running time, and for ordinary requests only.

## Recovery without a quorum

Status and the recovery commands trusted the cache, so an administrator whose revocation had not reached an isolated minority could force a recovery there. That creates a second history.

| Option | Verdict |
|---|---|
| Ask every reachable node | Already done. No node of that minority knows of the revocation |
| Acknowledge an administrator's revocation only when every node has it | One dead machine fails them all, and an unacknowledged one stays open |
| Accept only `--seeds` with the authority's key | Exact, but it breaks `force-recover --yes` for every script and for `tessera up` |
| **Without a quorum, accept only the token that the bootstrap created** | Chosen. It is stored beside the authority's key, which cannot be revoked either |

That token can still be revoked. The revocation is acknowledged only when every gateway has it, and a gateway that restarts serves nothing before it has reached the control group.
The device is recognized by its creation in the same command as the first user, so version 1 data needs no migration and a later device of the same name does not qualify.

## Storing blocks after the loss of a role

A gateway cached an editor's role for 10 minutes, and forgot it early only after a refused commit or its own change of members.
A lifetime of 4 s would add a linearizable read to most saves, because a device saves every 7 s on average at peak.
Feeds already carried every removal, unfiltered. They now carry demotions too, and an entry is valid while its shard's feed was confirmed in the last 3 s.
An entry holds the version from before its read, so a reply that a removal overtakes is never used. A reset of the feed, or a gap as after a pause, invalidates the shard's entries. There is no lifetime.

## What remains

If no path connects the two sides, the gateway receives the same messages whether the control group has stopped or has just revoked the device.
If it reaches a quorum of a shard, it must save in the first case, so it accepts the device's ordinary requests in the second. No design avoids that. The revoker gets 503,
and `gateway.max_account_age` bounds the time. Voters keep the changes in memory, so one that has restarted counts for a lease only after it has reached the control group. Since [H35](bugs/H35-restart-during-a-control-outage.md), a version in the shard's state renews the lease in that case.
Removing the user from a namespace is checked by its shard, and does not depend on any cache.

A download now also ends when its shard is unavailable for longer than an election. Clients resume it with `Range`.

## Audit records of retries

A shard replays the result of a retried change of members, lock or purge, and the gateway audited it again. Skipping the record on a replay
would lose it if the first gateway crashed in between, so the control group deduplicates it by the idempotency key. It does so only for a
day: a shard forgets keys after 7 days, and an old key would otherwise execute an action without a record.
