# Raft log, messages and batching

## Problem

A commit is written and applied by five nodes. An unbatched entry cost about 400 µs of CPU over the five even without real
sockets or fsyncs, and the log shares its disk with block writes. In cluster profiles the state machine took 45 to 75% of a
metadata node, the event loop 3 to 7% and the log 3 to 8%. Once the state machine was faster, system calls and wake-ups dominated.

## Own log instead of Pebble's

Storing entries as Pebble keys would have been less code. It was not built: entries would be written again by flushes, and a
write stall would block votes. The log is two files that are overwritten in turn, so truncation needs no rename or deletion.

`BenchmarkWrite` in `internal/raft/wal`, one durable 4 KiB write, on a machine with a load average above 100:

| File | ms, three alternating runs |
|---|---|
| New, appended | 1.12, 1.48, 0.59 |
| Reused, overwritten | 0.64, 0.30, 0.21 |

A new node appends until both files have been filled once, so short benchmarks do not see this gain.

## Deferred commit announcements, and paced rounds

Raft sends an empty append whenever the commit index moves, and each one is acknowledged. Both now wait for the next message to
that node, or 100 ms at most. Separately, `metadata.batch_interval` releases the requests of all groups in rounds.

Renames at 2,700/s, five voters, TLS, everything on one otherwise idle 8-core VM, three alternating runs:

| Version | Metadata CPU ms per save | Save p50 ms |
|---|---|---|
| Immediate announcements | 1.55, 1.54, 1.50 | 6.7, 7.9, 7.0 |
| Deferred announcements | 1.44, 1.42, 1.46 | 4.5, 5.3, 6.4 |
| and rounds of 2 ms | 1.42, 1.46, 1.46 | 5.6, 7.8, 7.5 |
| and rounds of 5 ms | 1.28 | 8.4 |
| and rounds of 10 ms | 0.94, 1.04, 0.99 | 15.0, 15.3, 15.2 |

Two of the 5 ms runs ended without a report, and their output was not kept. 56 further runs at 5 ms did not reproduce that.

The first guess, 2 ms, gained nothing at this rate: each node received about one commit per round. The final version also paces
`ReadIndex`, and does not delay requests that never overlap. On the `home` and `projects` groups of `peak`, with small files at
1,400 saves/s, it cost 1.58, 1.74 and 1.77 ms per save without rounds, 1.31, 1.62 and 1.68 at 4 ms, and 1.46, 1.50 and 1.43 at 8 ms.

The default is 5 ms. 10 ms saves more, but N closed-loop clients get at most N commits per round.

## Capacity and failover

`BenchmarkReplication` runs five voters in one process on in-memory disks, with one entry per command. On the 8-core VM it
committed 61,000, 95,000 and 88,000 entries/s. Shards pack many commits into one entry.

With real processes at 1,500 renames/s, the slowest save took 807, 750 and 872 ms when the node with most leaders was killed and
restarted 3 s later, and 803, 815 and 786 ms when it was paused. No save failed.
