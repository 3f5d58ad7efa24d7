# Large files and large trees

All figures are from `scripts/benchmark-large-files`, with 4 MiB blocks. Unless a row says otherwise, each is one run on a 32-core VM with a load average of 50 to 150.
Byte counts are exact there; times are not. "Before" is c73ceac.

## A header edit that shifts a clip

| Option | Sent for a 237 MiB clip | Cost |
|---|---|---|
| Fixed blocks, before | 237 MiB | |
| Content-defined blocks | 4 to 8 MiB (earlier measurement) | About 2 s per 2 GiB on every first upload. Files that are already stored are sent once more |
| Store a rolling checksum of each block | Not built | A new format, and stored files have none |
| Look for the old blocks at new offsets | 4 MiB after a longer header, 5 MiB after `+faststart` | Chosen. A first upload is unchanged |

The file is first hashed at the old boundaries, which is the ordinary work if nothing has shifted. For each long run of unmatched blocks, the middle one is tried at the shifts of the run's two ends.
That finds a longer header. `+faststart` keeps the size, so then the block is downloaded and searched for. A file with all new content wastes one such download.
The price is that the list is no longer the one that the bytes alone would give: a copy of an edited clip is uploaded in full.

## A growing file

A prefix cannot be trusted without reading it, so fewer revisions are the only way to read less. A file waits only after a hash has shown a pure append; a larger save in place must not wait.
For 1 GiB in 40 appends, 0.4 s apart, the sender read 26.5 times the size and the receiver wrote 5.3 times, in 19 revisions. After: 3.9 and 1.9 times, in 5.
Extending the receiver's file in place was rejected, because a reader or a crash would see half a revision. It clones blocks where the volume can.

## A save behind frames

Least remaining work first was already there, and made this case worse: each 8 MiB frame was smaller than the 20 MiB project. The frames also took the job slots that were kept for small saves.
The files of one directory with one extension now count as one transfer. At 10 MB/s, 10 KiB took 3.1 s and 20 MiB 20.7 s; after, 1.2 and 4.3 s, and in another run 1.7 and 4.2 s.
The rest is data that is already in flight. A window of 1 s, from 3, left 8% of a simulated 100 Mbit/s link idle, because its few requests finish together. It is 2 s.

## 1 Gbit/s at 40 ms

The kernel has no netem, so `scripts/peers/longlink` delays real TCP between two network namespaces. A first reference with default socket buffers reached only 525 Mbit/s, which flattered every result.

| Mbit/s, whole command | Plain TCP | `put` | `get` | Sync up | Sync down |
|---|--:|--:|--:|--:|--:|
| Before, 512 MiB | | 643 | 437 | 642 | 731 |
| After, 512 MiB | 857 | 661 | 665 | 627 | 601 |
| After, 1 GiB | 886 | 680 | 670 | 616 | 668 |

The target of 90% is missed. `put` now uploads while it hashes and `get` starts writeback early; the transport changed in between too, so no gain is attributed.
Samples of the link show 0.75 s at a third of the rate while the window has two requests, and then, in `get`, up to twice the link's rate offered by 12 connections.
A window that follows the shortest request time is the next thing to try.
Sync still hashes before it uploads, because the hash decides whether to upload at all. On loopback, 1 GiB from directory to directory took 2.8 s before and 3.1 s after, which one run cannot tell apart.

## Trees

`cp` and `restore` listed each directory with its own request. They now merge one depth-first listing of each side, as a stream; loading both trees would need memory for every unchanged entry.
20,000 directories take 0.6 s to copy and 1.3 s to restore; before, the workload had not finished the restore after 88 s. A job on the server would gain little more, so none was built.
`mv` of 20,000 files between namespaces takes 2.3 s. `conflicts` over 2,000 namespaces went from 2.9 to 0.4 s with 32 requests at a time.

## At d802ee5

Three changes followed the figures above: a large transfer pauses for a much smaller one (06ef6e4), the bytes in transit on a long link are bounded (814e5d2),
and sync uploads during a slow hash (54c5f85). Each row is one run, at a load average of at most about 12. The earlier runs had far more load, so no gain is attributed to any change.

| Work | Result | Target |
|---|---|---|
| 10 KiB and 20 MiB behind frames | 0.12 and 2.45 s | Met |
| 1 GiB at 1 Gbit/s and 40 ms; plain TCP 909 Mbit/s | `put` 835 (92%), `get` 854 (94%), sync down 845 (93%) | Met |
| The same, sync up | 696 (77%) | Missed. It takes 2 s longer than `put` |
| 2 GiB from directory to directory, 64 KiB blocks | 11.07 s, of which 5.2 s are the upload; Syncthing 9.57 s | Missed |

`dd` with direct writes reached 1.7 GB/s, so three copies and the download need 5.0 s, which is more than half of Syncthing's time.
The two clients used 47 s of CPU, against 11 to 14 s in [sync-performance.md](sync-performance.md). That may be its slow case of page allocation; no profile was taken.

A second run of sync up alone reached 779 Mbit/s, with the link sampled every 0.2 s. The link is idle for the first 0.8 s and reaches its rate 1.6 s later; it then stays near it.
The start is thus what to shorten. Sync sends nothing until the hash ends or `earlyUploadDelay` has passed.

Three further runs each, at a load average of 23 to 53:

| Work | Results |
|---|---|
| MiB sent after a longer header; after `+faststart` | 4, 4, 4; 5, 5, 5 |
| 10 KiB; 20 MiB behind frames, s | 0.11, 0.11, 0.11; 2.42, 2.42, 2.43 |
| `cp`; `restore`, s | 0.45, 0.45, 0.46; 1.03, 0.93, 0.99 |
| `mv`; `conflicts`, s | 1.19, 1.18, 1.22; 0.11, 0.12, 0.13 |

## The start of an upload

Blaming `earlyUploadDelay` was a wrong guess. A log of each request showed that the cached 1 GiB is hashed in under 0.1 s.
The time goes to TCP: the first request of a connection takes 0.5 s, for the handshake and slow start, and a later one 0.14 s.
Two connections started at 0.5 s, three at 1.1 s and two at 1.8 s, because each group filled the window while it hardly used the link.

`sync --once` of 384 MiB at 1 Gbit/s and 40 ms, in two series of alternating runs:

| Option | Seconds | Decision |
|---|---|---|
| Unchanged | 4.93, 5.31, 4.80; 4.98, 4.95, 4.89 | |
| A request counts as in transit for 4 round trips, from 12 | 4.90, 6.30, 4.86 | No gain |
| On a new connection it counts as twice the bytes that have arrived | 4.81, 4.97, 4.83 | No gain |
| The same, and five requests once one has moved 128 KiB | 4.67, 4.74, 4.69 | |
| Five requests from the start | 4.62, 4.55, 4.53 | Rejected: on a slow link the first blocks delay each other |
| Five requests once a round trip shows 2 MiB/s | 4.78, 4.68, 4.76 | |
| Six | 4.57, 4.59, 4.58 | Chosen |
| Eight | 6.52, 6.56, 5.13 | Probably their slow starts overflow the link's queue |

The count was tuned on this one link, whose queue holds one round trip.

With six, at a load average of 5 to 30. The release's runs alternated with these:

| Work | Results | 596f63c |
|---|---|---|
| 1 GiB on that link: plain TCP, Mbit/s | 911, 910, 915 | |
| `put`; `get` | 847, 848, 851; 864, 864, 860 | |
| Sync up; down | 839, 838, 712; 856, 855, 852 | |
| Round trips of a 100 KB save | 1.04, 1.03, 0.91 | 2.95 (one run) |
| 4 GiB in 40 appends: read; written, over its size | 2.68; 1.68, in all three runs | |
| A new 1 GiB file on loopback, s | 2.51, 3.48, 2.87 | 2.71, 2.78, 3.01 |
| 1 KiB, median of 30, ms | 110, 115, 112 | 112, 114, 118 |
| 10,000 files, s | 2.15, 2.28, 2.03 | 1.87, 1.94, 2.09 |

The run at 712 Mbit/s is unexplained; it may be the overflow that eight connections suggest. The 10,000 files are 11% slower, and were not profiled.
