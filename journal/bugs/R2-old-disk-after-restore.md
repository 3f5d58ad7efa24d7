# R2: a metadata disk from before a restore replaces the restored journal

Found by independent tests of the operator's tools and by a review. One of five nodes started with the directory that the restore procedure had moved aside.
Acknowledged files gave 404 or 503, and discarded commits came back under the new history ID.

**Cause.** A restore created its groups as a bootstrap does: replica IDs 1 to 5, term 1, membership version 1. Nothing named the restore, so Raft compared two unrelated logs.

**Fix.** A bootstrap or restore chooses a lineage, which is in every membership, batch of Raft messages, snapshot and map. A node drops the batches of another lineage.
A node whose lineage is superseded answers them as an empty node would. When it receives the map, it moves its log and database to `displaced-TIME/` and rejoins.
The first term of a restore is its Unix time, because routers follow the highest term.

| Option | Why not |
|---|---|
| A lineage for each replica | A restored node without a replica of some shard would accept the old shard's invitation. The lineage belongs to the node |
| Silence in both directions | If all voters restart with one old disk, their recovery waits for it, and it waits for their map |
| Empty answers in both directions | Three old disks would finish their recovery and elect a leader |
| A Raft message displaces the old data | One node of an abandoned restore would displace the intact cluster. Only a finished restore has a map |

**Test.** `TestDiskFromBeforeARestoreIsMovedAsideAndItsNodeRejoins`.

**Cost.** Nine bytes in a batch, and fields in format version 2. Displaced data takes space until the operator deletes it. Two restores of one backup are ordered by the
operator's clock. If that went back, a node with the first one's disk stays isolated, with an alarm, until it is emptied.
