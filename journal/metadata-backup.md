# Metadata backup and restore

## Problem

Losing every replica of a group leaves the blocks intact and unusable. A backup must not stop saves, and a restored cluster
must not look like the old one: a device whose cursor is valid again would miss changes or delete its newer files.

## Options

Only the last option was built, so there are no comparative figures.

| Option | Why not, or why |
|---|---|
| Copy data directories or Pebble checkpoints | No node holds all groups, and the copies contain Raft IDs and addresses. Restoring them is the old-disk case on every voter at once, which cannot be detected. |
| Export through the public API | It loses file IDs, seqs and idempotency records, and needs new code for each record type. |
| Write replicas offline from a dump | The operator has to copy the file to every node and run a command on each. |
| Stream each group's keys, and import them through Raft into empty groups | One command from one machine, onto any set of nodes. Replication, durability and state hashes work as for other commands, and new record types need no change. |

## Details that matter

- Shards are exported before the control group, so the backup has every user that a shard names, and a GC epoch that is not below any fence.
- The cluster map is not imported with the other keys. It is committed last, in one command that also sets the new history ID and suspends GC.
  No gateway or storage node can register before that, so none observes a partial import.
- A group refuses other commands during its import. Otherwise the command that ages idempotency records, proposed every ten minutes, would overwrite the imported fence with that of an empty shard.
- A journal entry may be 8 MiB and a Raft entry 4 MiB, so a value can continue in the next chunk.
- A gateway that stays up still caches the old history ID, so the restore probes the backup's gateways and storage nodes and refuses while one answers.
- The restored partition table can be out of date. Listing every node as a former member of every partition would not fit in a Raft entry at 400 nodes.
  It is also unnecessary: repair already hands off blocks from nodes that are not holders. The test adds a node after the backup to cover this.

## Parallel and resumable

One request read the groups in turn from their leaders, and one gateway core compressed them. Any failure began the whole backup again, and a billion revisions take an hour at that rate.

| Option | Verdict |
|---|---|
| A job in the control group, like GC | It needs a destination that the nodes can write. The destination is a file on the caller's machine, so only the caller knows what is durable |
| Resume at a key, from a new snapshot | The group would mix two moments, and its indexes would contradict each other |
| Keep a snapshot open between requests | Saves at most one group's time, and needs leases that pin disk space |
| The group is the unit: any voter compresses its snapshot into one Zstandard frame, and the caller keeps finished frames | Chosen. Frames concatenate, so the file format is the same |

Resuming needs a flag. Otherwise a daily backup to one path would silently contain yesterday's groups.
A backup to a repository can reuse the unit: a job hands groups to the metadata nodes, `writeGroup` writes to the repository instead of a stream, and chunks are already ordered key ranges that can be addressed by content.
