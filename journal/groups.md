# Groups, expiry and limited tokens

## Problem

Users live in the control group, and members in the shards. A group joins the two: 20,000 users may reach thousands of namespaces in hundreds of shards through it.
A removal must take effect within the 5 s of a revoked device, also at a paused gateway, and a restore must not undo it. Saves must not call the control group.

## Groups

Only the chosen option was built. The others were rejected by counting.

| Option | Verdict |
|---|---|
| Expand a group into memberships | Sharing writes 20,000 records, and a removal writes to every namespace of the group. One shard without a quorum blocks the removal, and an interrupted one needs a repair job |
| Copy each group to every shard | A removal is one entry per shard, but again waits for all of them. Splits, restores and forced recoveries would each have to reconcile the copies |
| **The user's record lists the groups, and the gateway states them in each request** | A removal is an account change, so it inherits the lease, the gossip, the confirmation and the outbox of a revoked device. The shard still decides the role |
| The same, with a record per user and group | 800,000 records for 40,000 users in 20 groups, and tombstones with a retention. In the user's record they cost 14 bytes each |

`shard.Client` attaches the groups at each attempt, so no endpoint handles them. The price is 14 bytes per group in each command of such a user, which is why a user has at most 500.
Sending only the groups that the namespace has would need a cache per namespace on the gateway and a second round trip after a miss. It was not built.

Four paths decided access without asking the shard each time:

| Path | Change |
|---|---|
| Open streams | A removal no longer proves that access has ended. A stream of a user with groups ends with a retryable code, and the reconnection checks. Users without groups see no difference |
| The gateway's cache of editors | Any removal from a group invalidates it |
| Announcements | The member list is extended by those watchers of the gateway who are in a listed group, so the group's size costs nothing |
| Share links | A link stores its creator's write version. That is now a digest of the oldest write access, so further access does not change it, and no later access repeats it |

Wrong guesses:

- That links were covered because they ask the control group on each request. They ask it only for the link, and a visitor's request does not wait for the account lease, so a gateway that had just resumed could use old groups.
  A link whose creator has groups now also refreshes the accounts. The window was found by reading: the test that pauses a gateway did not hit it.
- That the record of a member's first commit was harmless. It would have created the index entry of a membership for a user who has none.
  Such users now have no first commit, so two namespaces of one name are ambiguous for them more often.

A delayed addition must not undo a later removal. A base version on the group alone would refuse the parallel requests of a provisioning system, so an addition is refused only if both the group and the user changed after its base.

## Expiry

The expiry is part of the member's value, so a save reads no further key. A check by time alone would leave streams open and write no audit event. A removal by the leader alone would give access
after an outage or a restore, until the leader caught up. Both are used. An expiry needs no revocation record, because a backup has it. Setting or shortening one does.

An owner's membership cannot expire, since an owner could extend it, and since the last owner must remain. For the second reason a group does not count as that owner.

## Limited tokens

Access is denied by default in three layers: the gateway refuses endpoints outside a namespace, a shard accepts only listed commands and caps the role at editor, and the control group refuses every command of such a device.
A test sends every operation of openapi.yaml with such a token. The record stores the inverted hash of the token, so a release that ignores the new field finds no device. A version check alone would not cover a removed gateway that still runs.

## Last use

Each gateway stores the first use of a device in 15 minutes, batched every 5 s, under a key that is no account change. With 100,000 active devices that is 110 keys per second, and nothing is sent to other gateways.
In the device's record, each use would have gone to every gateway, and would have displaced revocations from the 4,096 recent changes that gossip carries.

## Cost

All runs were on a 32-core machine at a load of 60 to 210, so they show sizes and cannot resolve 5%. `peak` was not run. [The manual](../docs/operators/groups.md#limits-and-speed) has the times for 2,000 and 20,000 users.

| CPU time of one replica per save, in µs | Runs | Median |
|---|---|--:|
| `BenchmarkCommit/overwrite` before groups (dcfb9f80), alternating with the next row | 25.7, 22.3, 23.7, 24.6, 25.8 | 24.6 |
| The same with groups (bd416549), for a user who has none | 23.5, 23.8, 22.8, 25.7, 28.6 | 23.8 |
| `BenchmarkGroupCommit`, an owner without groups | 11.9, 16.0, 15.9 | 15.9 |
| The same for an editor through one of 20 groups | 15.5, 16.9, 18.5 | 16.9 |
| The same with 200 groups | 26.1, 24.1, 27.5 | 26.1 |

A user in 200 groups thus costs a shard about 60% more per save, and 2.8 kB of log. Only links need the join times, which are 6 of the 14 bytes, so they are the first thing to drop from commits.

A change of more than 4,096 users exceeds what gossip carries. A gateway that is cut off from the control group at that moment answers 503 until it reaches the group again.
