# Segment engine

"Busy" figures come from a 32-core machine that ran other work. "Quiet" figures come from an
otherwise idle one. Lists of three are three runs.

## Summaries beside the segment, not footers

The design called for footers. A separate `.sum` file won on three counts:

- The last bytes of an unsealed segment are user data. A block that imitates a footer would hide
  every record of that segment after a crash.
- A segment can be sealed without being written again, which matters after a failed fsync.
- A summary needs no fsync. If it is torn, the segment is scanned.

User data can also imitate a record header, so a scan verifies SHA-256 once it has skipped damage.

After a failed fsync Linux may mark the pages clean. A restarted process would read them from the
cache and count them as durable. Recovery therefore fsyncs, evicts the cache, and only then scans.

A read error does not remove a record: with a transient error, compaction would then delete good
data. The record stops counting as a copy and keeps its segment alive.

## Buffered, preallocated or direct writes

`go test -bench Put -benchtime 16000x ./internal/storage/segment` at a53484c, which has all four modes. Ten
stores on one disk, busy (load average 16). Cells are the median MB/s (worst), then median CPU µs per block.

| Block, writers per store | Buffered | Preallocated | Direct | Direct, preallocated |
|---|---|---|---|---|
| 8 KiB, 16 | 352 (219), 71 | 370 (301), 59 | 327 (262), 67 | 294 (279), 65 |
| 64 KiB, 2 | 382 (283), 373 | 365 (234), 345 | 282 (262), 478 | 329 (283), 430 |
| 64 KiB, 8 | 867 (677), 177 | 966 (816), 154 | 636 (634), 173 | 740 (711), 158 |
| 64 KiB, 64 | 1,621 (1,544), 161 | 1,786 (1,574), 104 | 1,062 (976), 74 | 1,092 (1,057), 70 |

The guess was that direct writes would win. They halve the CPU for the largest batches but lose a
third of the throughput, and a collaborator's download of a new block would go to the disk. This
version wrote the partial pages at both ends through the cache; padding every batch to 4 KiB was not
tried. Preallocated buffered writes are kept (897b80c). The measured version reserved 32 MiB at a time;
the final one reserves an eighth of the file's size, so that 400 nearly empty nodes reserve nothing.

Large blocks were later moved to direct writes of whole pages; see [block-path-cpu.md](block-path-cpu.md).

## Pacing fsyncs

In the table, a batch of one block costs over 300 µs of CPU and each further block about 100. A writer
that syncs as fast as the disk allows pays the former all the time. Quiet, `small-write` at 9,000
saves/s, 5 s, commit 1349f7c. The host stalled the first run of each row.

| `storage.sync_interval` | fsyncs | Storage CPU ms per save | Save p50 ms |
|---|---|---|---|
| 0 | 19,280, 37,378, 33,052 | 0.74, 0.83, 0.83 | 20.4, 10.9, 11.0 |
| 4 ms | 10,502, 16,235, 16,299 | 0.75, 0.78, 0.79 | 40.7, 11.6, 11.4 |
| 10 ms | 6,656, 6,794, 6,792 | 0.65, 0.68, 0.70 | 26.6, 15.6, 15.8 |

4 ms halves the flushes for 0.5 ms of latency. A lone write, or a queue of 1 MiB, does not wait.

## Memory and start-up with five million blocks

An entry is 48 bytes in pages that are never copied, plus a 4-byte slot: 58.6 bytes of heap per block.

| Step (busy) | Result |
|---|---|
| Load through the ordinary locked insert | `Open` 4.1 s |
| Hash tags in the slots, and a parallel load without locks (measured together) | `Open` 1.3 s on 4 cores |
| Whole process, SIGKILL to ready, mean of 3 | 1.8 s; peak RSS 76 bytes per block, 91 after reconciliation and saves |

With the default `GOGC` the heap alone could reach 117 bytes per block, so the node lowers it as the index grows.

## Idle memory with 400 nodes

RSS was 52.5 MiB per node: 25.9 of shared executable pages and 26.6 private, mostly garbage from TLS
handshakes and the first map. Returning the free heap after 8 idle seconds gives 43.5 and 17.6 (busy,
one run each). The live heap was 6 MiB, but start-up garbage had spread it over 13 MiB of spans. With `GOGC=20` until the
first activity, and again once idle, the mean RSS went from 41.2 to 39.4 MiB (busy, one run each).

Under `peak` at 3,000 saves/s, one scheduler thread per node instead of two (42bc2ef) took storage CPU from 4.12 and 3.99 ms per save to
2.65, 2.58 and 2.46, and the save p99 from 606 and 360 ms to 181, 88 and 94. The two sides ran on different quiet VMs, 25 other commits
apart. A third run with two threads, on a contended host, did not end within 90 s.
