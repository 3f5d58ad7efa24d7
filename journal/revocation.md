# Revocation at a partitioned gateway

## What a revoked device could do

A gateway trusts its cached tokens for `gateway.max_account_age`, one hour, without contact with the control group.

| The gateway reaches | Before | Now |
|---|---|---|
| Some metadata nodes, but no voter of the control group. With 20 metadata nodes that can be most shards | Read, write, watch and change members for an hour | Nothing after a few seconds |
| Only storage nodes | Finish a download in progress, of any size. Every new request needs a shard | The download ends at its next access check |
| Anything, with an administrator's token | Call `force-recover` without a time limit | Limited like other requests. Only `cluster status` is exempt |
| A shard with a quorum, through nodes that are all cut off from the control group | Use that shard for an hour | Unchanged |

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

## What remains

In the last row, nothing on the gateway's side of the partition can distinguish a revocation from an outage of the control group.
Either saves stop or the revocation waits; DESIGN section 2 chooses the saves. A clean partition causes it only if the groups have
different voters. An operator who prefers revocation sets `gateway.max_account_age` to seconds.
Removing the user from a namespace is checked by its shard, and does not depend on any cache.

A download now also ends when its shard is unavailable for longer than an election. Clients resume it with `Range`.

## Audit records of retries

A shard replays the result of a retried change of members, lock or purge, and the gateway audited it again. Skipping the record on a replay
would lose it if the first gateway crashed in between, so the control group deduplicates it by the idempotency key. It does so only for a
day: a shard forgets keys after 7 days, and an old key would otherwise execute an action without a record.
