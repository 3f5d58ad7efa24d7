# The drive's missed targets, and copies larger than the disk

## Problem

The drive missed three targets at 40 ms: `ls -lR` of 20,000 files, a sequential read, and one file of a large namespace. Renders and cards were not twice as fast as rclone.
A copy that outran the upload also failed with `ENOSPC`, although its earlier files could have been evicted.

## Writes that outrun the upload

`--cache-size` never limited unsent files, so only a full volume failed. `TestDrive/RendersExceedTheDisk` writes 65 MiB to a volume of 32 MiB, and failed at its third file.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a write waits | Before it enters a reserve of 2 GiB or a quarter of the volume | Retrying after `ENOSPC`: the engine needs space to record a commit and to write a stub |
| On a disk that other programs have filled | Only once the reclaimable bytes exceed the free ones | Always: each small save would wait for the upload of the last one |
| What counts as reclaimable | The engine's closed, unpinned and unblocked files, and those in retention | A count in FUSE, which would repeat the engine's rules |
| When it gives up | After 30 s without a job for those files. It waits again only after bytes were freed | 30 s without uploaded bytes: the hash of a large clip takes longer. Never: a package waits for the file that is being written |

The throttle only delays; eviction and its checks are unchanged. `cp -a` of a card of 2,475 MiB, with clips of up to 500 MiB, onto an ext4 volume of 770 MiB left at least 192 MiB free, and `diff -r` through another mount found no difference.

## Where the time went

| Row | Part | Measured | Limit |
|---|---|--:|---|
| `list`, 5.8 s, one logged run after the changes | Start and first listing | 0.45 s | Five round trips, 0.2 s |
| | The engine installs stubs, on one goroutine | 3.4 s, 170 µs each. In a profile, 55% is `stat` and 25% `rename` | None, if attributes came from the listing |
| | Its listings, scans and saves of the state | 1.4 s | 0.2 s |
| `sequential`, 3 s, one logged run | The reader's thread: FUSE, a copy and the comparison | 0.87 ms per MiB, 1.8 s | 0.35 ms |
| | The first block, on a new connection | 0.24 s | 0.12 s |
| | Waits while the bound on bytes in transit grows | 0.9 s | None |
| `namespace`, 1.2 s, on a busy machine before the changes | Until the first step; its six queries in series | 0.22 s; 0.28 s | 0.12 s; 0.08 s |
| | Four pages, each fetched after the last was applied | 0.43 s | 0.17 s |
| | From the listing to the one stub | 0.22 s | One fsync |
| `render`, `proxies-sorted` | No prefetch at all after a directory's first opens | Up to 2.6 s of 3 s | None |

## Changes

The figures are from a dedicated VM of 32 cores, three runs each. "Before" is the commit that removed passthrough, and alternated with "after" unless the row has a †.
Changes that share a row were measured only together, apart from the single runs on a busy machine that are named.

| Row | Changes | Before | After | rclone |
|---|---|--:|--:|--:|
| `namespace`, 400,000 files, s | Pages are fetched while the last is applied. Locks, marks and forks are read together. An awaited stub has its own job, and answers its lookup at once | 1.09, 0.98, 1.22 | 0.70, 0.68, 0.69 | |
| `list`, s | 64 staging directories instead of one, whose lock all jobs and renames shared. Jobs read the placeholders. Half the lookups for groups | 6.94, 6.38, 7.07 | 5.41, 5.22, 5.72 | |
| `proxies-sorted`, clips/s | The prefetcher sees entries whose stubs are not yet written. It had taken a partial listing, and kept that for 2 s | 185, 186, 183 | 409, 564, 573 | 19, 19, 20 |
| `render`, frames/s † | The same, which alone gave 49 and 52 against 27 and 43 on the busy machine. Read-ahead memory is shared by demand, with no gain by itself. A sweep of previews ends once files are read whole. 32 full hash batches instead of 8 | 69, 61, 52 | 95, 89, 83 | 83, 88, 88 |
| `card`, 20 clips, MB/s † | Four uploads of 50 MiB at once instead of two | 265, 283, 290 | 368, 408, 381 | 242, 254, 257 |
| `streams`, MB/s | None of its own | | 881, 897, 1,031 | 800, 583, 1,027 |

† The runs that alternated had the transit change below, and gave 94, 88 and 86 frames/s, and 408, 425 and 405 MB/s.

## Rejected: a higher bound on bytes in transit while the rate grows

A request counts as in transit during its 20 to 40 ms in the server, so a gain of 2.5 lets the rate grow by only 1.4 in six round trips. Without any bound, single runs gave 868 and 874 MB/s against 630 and 641.
The commits "Raise the transit bound while the rate grows" and "Raise the transit bound only after a fast request" have the code, and "Revert the higher transit bound during growth" removes it.

| `sequential`, MB/s | Link that only adds delay | 1 Gbit/s with slow start, first 3 s |
|---|--:|--:|
| A gain of 5 while each sample exceeds the peak by 25% | Not measured | 48, 45, 44, against 70, 60, 63 |
| The same, only after a request that took at most two round trips | 817, 836, 897, against 740, 761, 784; rclone 342, 378, 374 | 60, 64, 55, against 56, 66, 70 |

More requests mean more new connections, whose slow starts probably overflow the link's queue. Editors have the second kind of link, and every client shares this code.

## Wrong guesses

- **Writing the disk cache limits a sequential read.** Without the writes, single runs gave 669 MB/s against 630 and 641. More idle connections changed nothing either.
- **The placeholder cache could ignore the ctime,** and so survive a stub's rename. A job rewrites a staged stub in place, possibly with the same mtime, so the drive could have served another revision. That was not merged.

## What stands in the way

- `list` needs FUSE nodes that exist before their stubs, with [stable inode numbers](lazy-listing.md). The installation alone leaves 0.6 s of the target of 4 s.
- `sequential` needs the whole ramp removed: the reader's thread allows about 1,200 MB/s, and even without a bound the rate was 870.
- `render` and `card` end with the uploads. A frame of 2 MiB needs two round trips and three copies, and the two frames of a batch are sent in turn.
