# What a save's CPU time consists of, and what could be removed

## Problem

`peak` should cost the servers half of the release's CPU time per save. **It does not.** This entry has the profile, the changes, and the limits that remain.

Figures are server CPU ms per save (gateway, metadata, storage). Unless stated, they are from an otherwise idle 32-core VM, with `peak.json --shards 64 --partitions 4096` for 8 s.
Its host withheld between 1 and 960 CPU seconds per run, and equal runs differ by up to 10%, so a single run shows only a large change.

## The profile

| Gateway, 1.0 ms | % | Metadata, 0.5 ms | % |
|---|--:|---|--:|
| The `write` call to devices, about 11 per save | 25 | Applying, on five replicas | 36 |
| TLS and WebSocket framing for those writes | 12 | of which lookups in Pebble | 12 |
| Request handlers, of which JSON is 4 | 22 | The Raft event loop | 17 |
| Reading frames from devices | 9 | Socket writes | 8 |
| Scheduler | 8 | Queries | 7 |
| Garbage collection | 6 | | |

A heartbeat of a few bytes costs about 35 µs: the connection's state is in no cache, and on loopback the sender also pays for receiving and for the wake-up.
60,000 devices need 48,000 writes a second for heartbeats alone. With deliveries and replies that is 0.4 ms per save, or over 40% of the target, and no batching changes it:
the gateway cost 0.91 to 0.99 ms with rounds of 16, 24 and 32 ms. Only longer heartbeat or delivery intervals would, and they take from the margins of the 5 s bound and of the SLO.

## Changes

| Step, one run each | CPU | Save p50, p99 ms | Kept |
|---|---|---|---|
| Before | 1.74 (0.91, 0.50, 0.33) | 49, 111 | |
| Parallel small writes, one round for edits and copies, aligned feed confirmations | 1.68 (0.99, 0.45, 0.24) | 40, 77 | Yes |
| Also rounds of 24 ms, storage polling at 6 ms, feeds every fourth round | 1.58 (0.94, 0.42, 0.22) | 49, 88 | Only the feeds |
| Rounds of 32 ms, polling at 8 ms, fsyncs at 16 ms, feeds every third round | 1.56 (0.93, 0.43, 0.20) | 59, 103 | No |
| The third row with transparent huge pages for the whole machine | 1.68 (0.94, 0.47, 0.27) | 55, 106 | No |

The changes of the second row were not timed separately. The first is the only one that affects storage nodes, and the other two are the only ones that affect metadata nodes.
Longer rounds gain 6%, but leave no margin below the p99 target of 100 ms.

- **Parallel small writes.** With 8 gateways and 10 nodes a chain spreads its messages over 260 connections, and parallel writes over 80, where they share packets.
  With 400 nodes no packet is shared either way, and parallel writes would triple the gateway's part. So the rule has a node limit. Its value, 32, is an estimate.
- **One round.** An edit read its base revision only to choose which blocks to verify, and below 16 MiB all of them are. A copy's first preview now reads the leader's state without a quorum:
  the commit checks the pinned sources, and a retry reads linearizably.
- **Feeds.** Each of 512 feeds had its own ticker and read barrier. I first delayed all feeds by four rounds, which would have added 32 ms to a hot folder's deliveries. A large message now waits one round.

On an 8-core VM with an eighth of `peak`, `GOGC=400` cost 3.24 ms and huge pages 2.54, against 2.93 and 3.38 without either. The second result did not repeat at full size.

## The disk limits new 64 KiB files

Ten `dd oflag=direct,dsync` processes on the same VM wrote 1,440 to 1,780 MiB/s for 8 s, or 13 GB, and then 402 to 442 MiB/s. That allows 2,240 saves/s of `block-write`.
The release and this version both held 9,000/s for 5 s and then fell to about 1,900. Earlier means of 5,500 to 6,800/s were a mixture of both phases.

The same limit applies to `peak`, which writes 45 KB per save: about 9,800 saves/s once the burst is used.

Our code made it worse. With a disk capped at 105 MiB/s (560 saves/s) and 2,240 offered, the queues of storage nodes grew to seconds, and half of the bytes were written for saves that had timed out.
The request gate stops counting a request after 600 ms, so it does not bound that queue. The gateway now limits the bytes in progress to what storage completes in 500 ms.

| `block-write --plaintext --rate-scale 0.25`, 4 cores | Saves/s | Of the disk's limit | Standby writes |
|---|---|--:|--:|
| 596f63c | 316, 225, 240 | 43% | |
| Without the limit | 357, 356 | 64% | 1,391 in 12 s |
| With it | 526, 512, 529 | 94% | 775 in 20 s |

Just below the limit the release is better. At 80% of it the save p99 was 279 ms against 97, and at 89% 623 against 301; at 72% it was 14 ms (one run each).
My unconfirmed reading: at this low rate no node batches, so many more fsyncs share the capped disk.

## Idle storage nodes

With 40 nodes on a loaded machine, an idle node used 3.5 ms of CPU per second against the release's 1.2 (one run each). It woke about 16 times a second for separate timers, and each wake-up
also starts the runtime's monitor thread. Aligned timers give 2.1 ms. I attribute most of the rest to the check of segment files four times a second, which the release did not have; it was 15% of the profile by itself.
