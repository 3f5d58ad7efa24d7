# Streaming sync

[The manual](../docs/contributors/streaming.md) describes the result. Unless a line says "loaded", figures are from `scripts/measure-media` on an otherwise idle 32-core machine:
eight cores for the cluster and both clients, data in memory, 4 MiB blocks, three alternating runs. "Before" is 706bd0fa. "Loaded" means one run at a load average of 50 to 130.

## Problem

A download began at the commit, and an upload at the close. So 1 GiB took 17.6 s on two links that each carry it in 8.6 s, and a render arrived twice its transfer time after it had ended.

## Results

| Work | Before, s | After, s | Target, s |
|---|---|---|---|
| 1 GiB, 125 MB/s on each side | 17.62, 17.63, 17.93 | 9.23, 9.25, 9.26 | 9.5 |
| 500 MB written at 50 MB/s, on those links, from the close † | 8.39, 8.44, 8.93 | 0.34, 0.41, 0.59 | 3 |
| 4 GB written at 250 MB/s, unlimited, from the close † | 12.68, 13.72, 19.01 | 0.82, 0.83, 0.85 | 3 |
| 2 GiB, unlimited | 5.79, 6.39, 6.46 | 4.62, 5.06, 7.17 | 4, missed |

† These come from an earlier series, with four clusters side by side and up to 29 CPU seconds withheld by the host. There the first row took 9.43, 9.87 and 10.04 s, and the last 6.99, 8.57 and 9.01 s against 7.89, 7.92 and 11.78 s.

Loaded, from the close of 300 MB: 0.54 s for appends, 0.96 s for a preallocated file, 0.37 s with a temporary name, 0.33 s for a MOV of ffmpeg, and 1.52 s for its MP4 of 470 MB with `+faststart`.
With both directories on one shared disk, at a load average of about 200, 500 MB took 0.67, 1.24, 1.19 and 0.57 s. The MP4 of 790 MB took 6.64 s and missed the target: both sides write and fsync the whole shifted file after the last frame.

At 1 Gbit/s and 40 ms, with nobody receiving, `put` of 512 MiB reached 669, 761 and 775 Mbit/s against 743, 755 and 767 before, and sync 591, 703 and 722 against 696, 706 and 732. The two low figures are from one run, and are unexplained.

## Where a handover's time goes

| Stage, median s | 1 GiB at 125 MB/s | Limit | 500 MB render | 4 GB render | 2 GiB unlimited |
|---|--:|--:|--:|--:|--:|
| Sending, at the link's rate | 8.59 | 8.59 | | | |
| The sender's other time: noticing the file or its close, reading it again, the last blocks, the commit | 0.32 | | 0.33 | 0.47 | 4.90 with the sending |
| The receiver after the commit: the last blocks, reading the prefetch again, fsync, installing | 0.35 | | 0.08 | 0.35 | 0.16 |
| Total (slowest run) | 9.25 (9.26) | 8.59 | 0.41 (0.59) | 0.83 (0.85) | 5.06 (7.17) |

The first prefetched block arrives after 0.21 s. At 125 MB/s the receiver then stays 75 to 90 MB behind (loaded): 48 MiB in the sender's 12 requests, 12 MB in the interval between announcements, and its own requests.
Three concurrent requests would save about 0.25 s. That was not built: a device behind a proxy sees a short round trip on a long path, and needs its 12 connections.

The unlimited handover is bound by the processors. Its median run used 38.3 CPU seconds, which is 4.8 s of eight cores:

| CPU seconds per GiB | Sender | Gateway | Storage | Metadata | Receiver | Sum |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2.4 | 4.7 | 8.0 | 1.1 | 3.0 | 19.2 |
| After | 2.4 | 4.8 | 7.7 | 1.0 | 3.2 | 19.1 |
| Floor | 1.6 | 4.2 | 6.6 | 0 | 2.0 | 14.4 |

4 s allows 16.0 per GiB. Clients at their floors would still leave 17.1.

## What an announcement grants

| Option | Decision |
|---|---|
| A signed grant in each announcement, which fetches and office caches accept | Not built. Each path would need its own checks for removals, purges and garbage collection, and a purge could not find the granted blocks |
| Stage the blocks as a page, and announce only their names | Chosen. Uploads already staged a page each second to be resumable. Fetches, cache grants and purges needed no change |

The price is a Raft write for each announcement, at most one per 4 MiB and ten a second per file. And a member who has learned a hash can read that block until the page expires after `gc.grace_period`, which is longer than a grant would last.
That member could have prefetched it anyway.
Garbage collection removed eight pages with each command, and scanned the unexpired ones again each time. With up to ten times as many pages, that would have cost a hundred times as much, so a command now removes up to 512 short ones.

## Delivery

Announcements go from gateway to gateway, and not through the shard's feed, so that they can never stand in front of an entry. But then the feed no longer orders them after a removal.
Comparing feed positions would tie them to shard splits. One read of the member list for each delivery is independent of feeds, and cheaper than the authorization of one block for each device.

With 2,000 devices of one namespace on one gateway, and two saves a second (loaded, three alternating periods of 6 s):

| Uploads, each announcing ten times a second | Gateway cores | Entry delay p99, ms | Announcements delivered |
|--:|---|---|---|
| 0 | 0.17, 0.17, 0.14 | 172, 84, 48 | |
| 1 | 0.35, 0.34, 0.34 | 130, 106, 37 | All |
| 10 | 0.45, 0.42, 0.46 | 295, 136, 39 | All |

## After the close

No platform says which ranges of a file were rewritten, and ffmpeg rewrites its header or moves every byte. So the sender reads the whole file again.

| Option | Cost | Decision |
|---|---|---|
| Trust the streamed blocks, and read only the first and the last | Constant | Unsound: it would commit bytes that the file does not have |
| SHA-256 again | 0.76 CPU seconds per GiB, and the read | |
| CRC32C of each block | 0.16, and the read | A change can keep it |
| GMAC of each block under a secret key | 0.17 (loaded), and the read; paid once more when the block is first seen | Chosen |

The receiver reads its prefetch again in the same way. An ordinary download does not, but a prefetch can lie on disk for hours.
The delay therefore grows by 0.04 s per GB at the sender and 0.08 s at the receiver. By extrapolation, 3 s holds up to about 20 GB while both files are in the page cache; beyond that, each side needs the time in which its disk reads the file.
The receiver could read while the sender does, if the sender announced the close. That would at best halve the delay, and a block would be verified before the commit, which may never come or come much later. It was not built.

## Smaller decisions

- **The prefetch is a file with final offsets, found by content.** One file per block would need a copy at the commit, which costs more than reading again. Matching by name would fail for a temporary name.
- **`+faststart`** shifts every block. The hash treats the streamed list as the previous revision, so the existing search for shifted blocks applies, and the receiver copies instead of renaming. At first that needed seven eighths of the file to be streamed, which a slow link never reaches; a new file now always uses it.
- **A cost:** an application that slowly writes a shifted copy of an existing clip now uploads what is streamed meanwhile. Before, only the blocks around the edit were sent.
- **Upload tokens stay in memory until the commit.** A staged block without its token counts as a duplicate, and the commit would have three copies of it verified. The early upload of slow hashes had that cost, and also preceded the check of pending ignore rules. Streams replace it.
- **The upload first waited for the stream's last requests,** and the link was idle for 0.1 s (loaded). It now starts beside them.
- **The simulation found an older fault** in seed 318. After a power loss during an installation, the list of a shifted revision was lost, and the unchanged download became a conflict copy. Such a list is now fsynced.

## The client's CPU time

| Change | CPU seconds per GiB | Decision |
|---|---|---|
| `put` and `import` hash and upload each section from one read (e58bf6cd) | 2.73, 2.79, 2.84 before; 2.41, 2.48, 2.61 after † | Kept |
| One system call for 256 KiB of TLS records (e08be81a) | 3.3 and 3.2 (loaded, medians of four). The copy costs half of what the calls did | Reverted in abf022b3 |
| The bandwidth limiter carries over delays below 10 ms | Sender 5.4 and 6.0 before, 5.1 and 5.2 after; gateway 9.0 and 9.6 before, 7.2 and 7.8 after (loaded, together with the change to the upload's start) | Kept |
| Sync reads a finished file once | Not built. The stream would have to replace the hash, which decides about moves, holds and conflicts. It would save at most what `put` did, 2% of a handover | |

A byte is hashed with SHA-256 three times: by the sender, by the gateway that receives it, and by the receiver. Each of these is a check that no other can replace.
In a loaded profile of `put`, SHA-256 has 29% of the time, the read 19%, sending 16%, copies 12% and encryption 9%. The read costs four times its floor there.

## The priority of streamed sections

Sections were first scheduled like a transfer of 1 GiB, so that saves would overtake them. But a save that a scan finds half written is streamed too, and its upload waits for those sections.
In S25, a project of 20 MiB behind 20 frames at 10 MB/s then arrived after 4.9 to 8.0 s in seven concurrent runs, and once after 21.9 s. Without streaming it took 2.5 s in three.
Sections now have the priority of their file's current size, which gave 4.2 to 6.1 s in seven runs. The rest was frames that are streamed, because they did not get the lower priority of their sequence.
Each round of a stream now has the size of its sequence, like the upload that follows. In alternating runs on a shared machine at load 100 to 170, the project arrived after 2.3, 3.2, 2.5 and 4.3 s, against 3.9, 4.1, 4.0 and 4.3 s before. At load 190 to 320 it took 4.0, 3.6 and 3.7 s, against 5.0, 5.6 and 4.1 s.
The slow runs were not traced. The first frames of a burst start while their sequence is still short, and a queued request keeps its priority. `TestStreamedFramesHaveThePriorityOfTheirSequence` checks the priorities.
