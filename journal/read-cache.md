# The drive's read cache

## Problem

A stub has no bytes, so every read of one is a request at 40 ms. `rclone mount` needs 131 ms for a first read, and plays 20 frames of 2 MiB per second.
The [first mount](mount-speed.md) reached 650 to 750 MB/s, but it never cancelled a prefetch, had a fixed window, read every block back from the disk, and could not delete one file's blocks.

## Design

| Decision | Reason | Alternative |
|---|---|---|
| A random read fetches aligned pieces of 64 KiB, and never waits for the block list | One round trip | The list first, then a block: two round trips and 4 MiB |
| Read-ahead fetches whole blocks | The device hashes them, an office cache serves them, and hydration reuses them | Ranges only: no list, but none of the three |
| A prefetched block waits in memory, and is written to the disk beside the read | The reader's thread only copies | The first mount loaded each block back, in a second read-ahead |
| A download lives while a context claims it | A seek, a close and an interrupted read all cancel by one rule, and never fail another reader | Cancelling by owner fails the second reader of a block |
| The window is the lower of the reader's rate and the link's, times one second and eight round trips. Active readers share 160 MiB | A proxy at 2 MB/s prefetches 8 MiB, and a copy 160 MiB | 16 times the bytes read, which is now only the ramp |
| Previews in flight are at most three bandwidth-delay products | They share the device channel with demand reads | The first mount's fixed 24 MiB is 24 s at 1 MB/s |
| The files are those of the office cache's store, with a CRC-32C per 16 KiB that covers the key and the position | No fsync. A short read checks 16 KiB and not 4 MiB | SHA-256 of the block at each read |
| A key ends with tags of the namespace and the file | A purge deletes one file's chunks without an index | Keys by hash alone would share blocks between copies, which are now fetched once each |
| The cache leaves 2 GiB or a tenth of its volume free | Otherwise disposable data makes a save fail | Reacting to ENOSPC alone |

A piece is verified by the gateway against the [checksums of its block](range-reads.md), and then protected by TLS. Only a whole block has a hash that the device can check.

## Wrong guesses

- **A read after a seek should join any download that has its bytes.** It joined the far end of the window that the same seek had just cancelled, and kept that alive. A seeded test failed in half of its runs. An abandoned download now counts as absent.
- **Every unclaimed download should be cancelled.** Small ranges are already sent, so they were only fetched twice.
- **128 KiB at both ends suits every parser.** It was twice what a short parser reads, and a longer header started read-ahead in each clip. The edges are now those of the last clip. That alone cut 2,000 clips from 500 to 351 MiB.
- **Opens that continue no sequence reveal a project load.** Among 200 clips, most random opens fall within 16 of one of eight cursors, and each directory counted for itself. Counting all opens in all directories cut the opens before the previews caught up from about 130 to about 30 (single runs on a busy machine).
- **The shortest request measures the round trip.** A player makes only large ones, so at 100 Mbit/s the estimate was their transfer time. Reads then stalled for 3.0 s forward and 3.7 s in reverse, because the blocks in flight share the link. With only short requests as samples, and without a factor of 2 on the link's rate, they stalled for 2.6 and 1.6 s (single runs on a busy machine). Such stalls after a start on a slow link remain.
- **A TUN link with a large MTU has no slow start.** With BBR and the default receive window, one connection moved 35 MiB in its first second. The targets come from a proxy that only adds delay, so `scripts/measure-drive` raises the initial windows for both systems. `--slow-start` keeps the kernel's.

## Results

`scripts/measure-drive --row-seconds 3 --cache-directory /var/tmp` at 553d80f4, on a dedicated VM of 32 cores with the servers' data in memory. The systems alternated three times.
rclone is 1.73.3 with 16 chunk streams. Its figures for the first two rows are worse than its best known ones (131 ms and 515 MB/s), which were measured without TLS.

| Row | Tessera | rclone | Target | MiB downloaded, Tessera and rclone |
|---|--:|--:|--:|--:|
| Open and read 64 KiB, ms | 46.5, 46.2, 46.8 | 260, 210, 192 | 65 | 0.07 and 38 |
| Sequential, MB/s | 596, 635, 709 | 297, 343, 388 | **1,000: missed** | |
| Frames of 2 MiB, per s | 231, 206, 239 | 18.5, 18.1, 18.6 | 200 | |
| Reverse in one file, frames/s | 281, 298, 342 | 13.5, 14.0, 13.9 | Twice rclone | |
| Every eighth frame, per s | 97, 98, 105 | 35, 60, 60 | **Twice rclone: missed** | 526 and 2,057 |
| Scrubbing, frames/s | 17.8, 17.6, 17.7 | 12.2, 12.7, 14.0 | **Twice rclone: missed** | 190 and 2,919 |
| 2,000 clips in random order, per s | 290, 118, 358 | 15.9, 15.6, 15.9 | Twice rclone | |

An unpredictable frame costs a round trip, so scrubbing cannot exceed 25 frames/s without downloading the whole file. The median frame took 53 ms.

### Where a sequential read spends its time

| Part of reading 2 GiB | Measured | Limit |
|---|--:|--:|
| The reader's own thread: Python's comparison, FUSE and two copies | 0.94 to 1.09 ms per MiB at the median, or about 2.1 s | 0.35 ms, a go-fuse loopback's reread |
| Waiting for blocks: the rest, in the slowest reads (11 to 19 ms at the 99th percentile) | About 1.2 s | 0.12 s for a range, the list and a block |
| CPU of the mount, on other cores | 6.4 to 12.3 s. In a profile of the package, a third writes the cache, a quarter reads TLS, and a quarter hashes | |

The reader's thread alone limited that build to 1,000 MB/s. Replies now borrow the block's memory, which removes one copy: on a busy machine the median read went from 1.03 and 1.06 ms to 0.64 and 0.80 ms.
**That build has not been measured on the dedicated VM.**

The wait is the ramp of the SDK's bound on bytes in transit, which starts at 12 MiB and is revised every six round trips. Without the bound the same runs gave 729, 701 and 671 MB/s, and a 99th percentile of 5 to 6 ms.
It stays, because it [prevents losses on a real link](large-files.md).

Serving a frame after an unconfirmed stride as pieces was meant to shorten the slowest scrub of 200 ms. It did not. The likely cause is the first frame, which starts read-ahead on new connections.
