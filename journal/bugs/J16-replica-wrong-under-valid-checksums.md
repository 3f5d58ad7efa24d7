# J16: a replica that is wrong under valid checksums answers reads (open)

The manual recorded this limit. The script rewrites a block hash in a stopped node's database, and that node later serves another file's content.

**Cause.** One replica answers each read and decides each commit's reply. Replicas compare 32 MiB of a group's state per minute.

**Attempt.** Every restart causes an election, so a new leader proposed a comparison at once. The script then passed three times of three.
The change was not kept: it covers only the next 32 MiB, so it would hide the script's small case and leave any production shard as it is.

| Other option, not built | Why not |
|---|---|
| Compare the whole state before a restarted replica serves | Each restart would scan the whole database, and damage in memory needs no restart |
| A checksum in each value | It changes every stored value, and misses whatever is wrong before the checksum is computed |
| Compare each answer with a second replica's | It must cover reads, feeds and commit results at one log index, and fails where a gateway reaches only one replica |

No check on one node can close this: a consistent wrong state is the right state of another history. Only the last option can, and it is a different replication protocol.
Bit rot and torn writes fail their checksums, and are not affected.
