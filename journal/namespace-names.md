# What a namespace name means

**Problem.** Anyone could make a name ambiguous for a colleague, by creating a namespace of that name and adding the colleague.
Resolving a name also read every shard, so one shard without a quorum stopped every command that used a name.

| Option | Why not |
|---|---|
| Unique names | Needs a cluster-wide index, reveals other teams' names, and existing data has duplicates |
| Prefer the namespace that the user owns | The other user can make the colleague an owner |
| Refuse to add a member who has that name | Spans shards, so it races, and reveals the member's namespaces |
| Members accept an invitation | Changes sharing for every existing program |
| The earliest membership wins | Built first. A namespace that is shared before the expected one takes its name, and then receives the user's saves |
| The first lookup by name wins | A user who runs `ls` while waiting for the share would select the wrong one for good |

**Choice.** The two orders of sharing look the same to the server, so the order alone must not decide. Each membership records its time and the time of the member's first commit.
A name means the namespace that the user created, or committed to while it had no rival. Otherwise it is ambiguous, which is an error and never the wrong namespace.
The cost is one cached lookup per commit, and an error for a user who has only read a namespace when a second one of its name arrives.

**Outages.** Skipping the shard without a quorum was the first plan. It would let the later namespace win exactly then, and a save would go to another user.
So the gateway reads any replica of that shard, without a quorum. That answer can only stop a name from resolving; it grants no access.
If no replica answers, a name resolves only for its creator.

A rename of a namespace must reset these times, or an old membership could take over a name.
