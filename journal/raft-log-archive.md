# Keeping the Raft log on disk, and resumable snapshots

## Problem

With 25 million files, a metadata node that stopped for 3 minutes needed a snapshot of every shard (138 s), because the leader kept
only 16 MiB of entries for a silent voter. That cost grows with the state, not with the outage. Under heavy ingest one follower
installed the same shard's snapshot three times: the log was truncated past each one before it was installed.

## Where the old entries live

| Option | Why not, or why |
|---|---|
| Keep the write-ahead log's files | Not built. It saves one write. But a file mixes all groups in 10 ms frames, so a group reads every other group's bytes or needs an index entry per frame. It holds overwritten entries. New files lose the in-place fsync, which is twice as fast (raft-log.md). |
| Entries as Pebble keys | Not built. Compactions would rewrite them several times. |
| **A segment of applied entries at each truncation** | Chosen. One sequential, compressed write of about 90 bytes per commit. Pages belong to one group, and the index is a footer. Entries are committed, so nothing is overwritten, and losing any segment is safe. The write-ahead log is unchanged, so version 1 data needs no migration. |

An index and a term do not identify an entry across a forced recovery, or after an operator rolls back all voters. So pages carry the
replica ID, which changes in the first case, and start-up deletes segments that are ahead of the database, which covers the second.

A restart used to checkpoint the log from the database's applied index, which would have left a gap in the archive at each restart.
It now keeps the entries until they are archived.

A full disk deletes the archive. That alone looped: the reopened node truncated at once, its new segment took the last space, and the
checkpoint failed again. `TestFullDiskIsFreedByDeletingTheArchive` found it under the race detector. Archiving now pauses for 10 minutes.

## How they reach a replica

`raft.Storage` is synchronous. Serving old entries through it needs a prefetch cache and every old term in memory. Instead Raft sees
only the memory log, and its snapshot offer tells the follower to pull pages. The follower steps each page as the leader's append, so it
keeps voting, and its own apply backlog paces the transfer.

A restarted replica has no Raft yet. It collected the whole copy in memory, so that its log was replaced atomically. That matters only for
entries that may be uncommitted: what a committed entry replaces can never commit. Committed pages are now persisted and applied as they come.

## Snapshots

Sending Pebble's own tables would cost no CPU, but they hold other groups and the source's keyspace prefix, and lack the memtables.
The source scans one view, and the receiver writes tables. In a trial with three concurrent loads of 500 MB beside flushes, all
1,511 MB went straight to level 6 and nothing was compacted, so Pebble's ingest splitting is not needed.

The receiver asks all voters, not only the source, to hold the log, because leadership can move during a transfer of hours. Without the hold,
`TestLogIsHeldDuringASlowSnapshot` fails. An interrupted transfer is retried for as long as it had run, up to a minute: a fixed timeout either
discards a large transfer or keeps a small one waiting for a dead source.

## Results

`go test ./test/replication -run '^$' -bench Volume -benchtime 1x -ingest 15s -outage 20s -log-size 16MiB`, on an otherwise idle 32-core
machine, 3 cores for each metadata node, three alternating runs. The state has 1.6 million revisions, and the load is about 9,300 commits/s.

| | Before, 41f873e | After, 99b53a9 |
|---|---|---|
| Current after 20 s away | 8.4, 4.6, 5.5 s | 4.7, 8.9, 7.8 s |
| Snapshots for that | 5, 5, 4 | 0 |
| An empty node is current | 5.2, 4.6, 4.4 s | 3.1, 3.1, 3.0 s, for 370 MB |
| Its CPU seconds | 12.1, 10.3, 10.2 | 4.7, 4.9, 4.6 |
| Revisions ingested in 15 s, millions | 1.31, 1.42, 1.36 | 1.38, 1.37, 1.38 |

At this size the log is no faster than a snapshot, and slower in the median. The gain is that its cost does not depend on the state. The kill also
follows the ingest at once, so the node first replays up to 330,000 revisions from its own log. Applying is 74 to 90% of a catch-up's profile, and
reading and sending pages do not show in it.

Without the ingest, 50 s away at 6,300 commits/s took 7.1 s, in one run on a loaded machine. That is a seventh of the outage, and the aim is a tenth.
The node used about two of its three cores. A guess, not tested: each batch of up to 4 MiB locks the shared memtable while it is added.

## Profile of a join

An empty node joined 4 million revisions (11 groups, d802ee5, `--cpus 4`, TLS, loopback, cached files, no client load). One profiled run at load average 55: 544 MB in 2.3 s, 238 MB/s, from the first bytes to the last snapshot.
A joining replica fetches from its group's leader. Here all four other nodes were sources, so the single source did not reproduce.
The senders used 8.6 CPU seconds (64 MB per CPU second; scan 62%, S2 18%). The receiver used 7.0 (78 MB per CPU second; table writing 63%, S2 9%).
By calculation, one 4-core source, limited to two cores, sends about 130 MB/s, and a 4-core receiver stores about 310 MB/s.

### Attempts to lower its CPU cost

A temporary Go benchmark loaded 2 million pairs through the engine's loader, and scanned them through a long view. Keys were sequential, of 24 bytes.
Values had 48 bytes, half of them random. It excludes the network and S2, and the load includes generating the pairs. Three alternating runs,
`GOMAXPROCS=4`, on a loaded 32-core machine. The baseline's load varies by 16%, so a gain of 5% there would not be detected.

| Change | Load, CPU ns per byte | Scan, CPU ns per byte | Disk, MB |
|---|---|---|---|
| None | 5.15, 5.35, 5.99 | 2.44, 2.51, 2.44 | 67.2 |
| Estimate the table's size every 64 KiB, not every key | 5.22, 5.92, 6.56 | 2.47, 2.52, 2.71 | 67.2 |
| One error check fewer per scanned key | 6.02, 6.04, 5.65 | 2.58, 2.60, 2.55 | 67.2 |
| Blocks of 16 KiB, not 4 KiB | 4.49, 4.54, 4.46 | 2.08, 2.07, 2.01 | 66.3 |
| No compression | 4.63, 6.30, 4.67 | 2.31, 2.69, 2.19 | 110.8 |
| No Bloom filter | 5.97, 6.21, 4.94 | 2.58, 2.64, 2.89 | 64.7 |
| XXHash64 checksums, not CRC32C | 6.18, 7.08, 6.08 | 2.64, 2.58, 2.79 | 67.2 |
| No value blocks | 5.99, 6.01, 6.10 | 2.50, 2.64, 2.65 | 67.2 |

None was kept. Omitting compression saves 13% of the load's median, but uses 65% more disk. Blocks of 16 KiB save 16% of the load and 15% of the scan,
the latter only if the source's tables have them. But loaded tables stay in the database, and each lookup that misses the cache would then read and
decompress four times the bytes. That cost was not measured; measure it before changing the block size. No `pebble.IterOptions` field was varied.

## What remains

- A replica asks one source. If that node's archive is short, because it joined lately, the replica fetches a snapshot although another voter has the entries.
- A transfer does not survive a restart of either node.
