# CPU time of the block path

## Problem

Storage nodes took 0.72 ms of CPU per 64 KiB save, nearly the whole target of 0.82 ms, and 4 cores under `peak`. pprof looked flat. `perf`,
which sees the kernel, showed that bytes were only a third of it:

| Share of a storage node, `block-write --plaintext` | % |
|---|--:|
| The Go scheduler, its futex calls and its monitor thread | 26 |
| Socket writes, a third of which is waking the receiver | 18 |
| Socket reads | 12 |
| Filling the page cache | 10 |
| Copies in user space | 9 |
| fsync | 7 |

One message woke up to three threads: the reader, the writer of the next connection, and one that spun looking for work.

Figures are CPU ms per save. Lists of three are three alternating runs. "Quiet" is an otherwise idle 32-core VM, "shared" one that also ran
builds, and "small" an idle 8-core VM with four storage nodes at 3,600 saves/s.

## Result

`tessera-bench run workloads/block-write.json --plaintext --duration 6s --read-back-fraction 0.001`, quiet. The gateway and the metadata nodes
changed for other reasons between the two commits.

| | Storage | Gateway | Metadata | Save p50 ms | Save p99 s |
|---|---|---|---|---|---|
| Before (5a8c0aa) | 1.48, 0.75, 0.70 | 0.61, 0.51, 0.53 | 0.55, 0.38, 0.39 | 717, 29, 54 | 8.0, 1.2, 1.2 |
| After (cef0075) | 0.40, 0.36, 0.37 | 0.49, 0.45, 0.46 | 0.25, 0.24, 0.24 | 28, 29, 32 | 4.5, 1.7, 1.7 |
| `storage.direct_writes=false` | 0.43, 0.41, 0.40 | 0.46, 0.44, 0.47 | 0.24, 0.24, 0.23 | 33, 30, 52 | 1.6, 1.4, 1.9 |
| `storage.poll_interval=0s` | 0.40, 0.38, 0.39 | 0.47, 0.44, 0.45 | 0.25, 0.22, 0.24 | 32, 27, 30 | 1.9, 1.5, 2.8 |
| `storage.poll_interval=2ms` | 0.33, 0.32, 0.30 | 0.45, 0.44, 0.42 | 0.24, 0.23, 0.22 | 31, 33, 31 | 1.6, 1.4, 1.7 |

Storage is halved. The total of about 1.06 ms still misses the target, and on this VM every row missed the SLO, at 6,500 to 8,800 saves/s. The tail
is the same with buffered and direct writes. My guess is that the virtual disk slows down after some 12 GB, as it once did in the initial
survey; that was not confirmed. On the shared VM, runs of 4 to 6 s had a p99 of 92 and 432 ms with direct writes, and 88 and 189 ms without.

## Each change

| Change | Storage before | Storage after | Setting of the runs |
|---|---|---|---|
| One event loop per node (4833427) | 0.72 | 0.48 | Shared, 6,700 saves/s, one run each |
| Direct writes (e587286) | 0.43, 0.41, 0.40 | 0.40, 0.36, 0.37 | Quiet |
| Timer slack of 1 ms | 0.43, 0.44, 0.42 | 0.34, 0.37, 0.36 | Small. With 0.2 ms: 0.41, 0.41, 0.39 |
| Forwarding the received bytes (988bc91) | | | Not timed alone. The copy was 4% of a profile |
| Cached reads on the loop (e587286) | | | Not timed alone |

**Event loop.** Readers are coroutines (`iter.Pull`), so `crypto/tls` works unchanged. I expected polling to bring most of the gain, because
a sender then wakes nobody. It brings 0.02 ms at 1 ms; the rest comes from writing on the reading thread, from `sendmsg` without the
cork copy, and from reading without the read-ahead copy. An interval of 2 ms saves another 0.05 ms, but added 4 ms to the p50 on the
small VM, so it is a setting. Unlike `--cpus 1`, the loop does not cap a node at one core.

**Direct writes.** The [first attempt](segment-engine.md) sent partial pages through the cache. This one pads to a page and writes that page
again with the next batch, which leaves the format unchanged. Keeping the padding would have made every segment a candidate for
compaction. Ten threads that each write and `fdatasync` 1.1 MB at a time, on the small VM, in µs per 64 KiB (MB/s). Another benchmark overlapped the start of the first pass:

| Mode | First pass | Second pass |
|---|---|---|
| Buffered | 373 (909) | 46 (1,592) |
| Buffered, aligned to 256 KiB | 97 (1,593) | 39 (1,824) |
| `RWF_DONTCACHE` | 41 (1,605) | 36 (1,510) |
| Direct | 20 (1,841) | 21 (1,298) |
| Direct from a huge page | 21 (1,670) | 15 (1,944) |

The first read of such a block goes to the disk, so only a sustained flow of large blocks is written this way. `peak` has small blocks.

**Timer slack.** Each blocking system call wakes the runtime's monitor thread, which then sleeps for 20 µs fifty times. A process cannot change
that thread's slack without privileges, so the launcher sets it: the local cluster and the systemd unit.

## Evicting behind the writer

In these VMs the first use of a guest page is a fault in the host. Under `peak --rate-scale 2` the page cache reached such pages after about
20 s, and buffered writes then took 2.3 cores instead of 0.4. Evicting older data in steps of 8 MiB lets the writer reuse pages (9a1a82e).
Full runs on the shared VM, one each:

| `storage.write_cache_size` | Storage cores | Save p99 ms | Repair s |
|---|--:|--:|--:|
| 0 | 4.0 | 436 | 26 |
| 1 GiB | 3.6 | 346 | 29 |
| 256 MiB (then the default; see [sync](sync-performance.md)) | 3.6 | 358 | 29 |

Ranges of blocks under 4 KiB are exempt, because repair would read them back one disk request at a time.

## The gateway's side

A gateway sends small writes, pins and reads of up to 16 KiB over one connection per node, from its own event loop (3a17236). Under `peak` at 2,600
saves/s on 8 cores, gateway CPU went from 0.85, 0.87 and 0.81 ms to 0.73, 0.72 and 0.82. Sharing the connections alone gave 0.87, 0.80 and 0.74.
On `block-write` the loop changed nothing measurable.

## What did not help

- **Many small nodes.** With 100 nodes at 890 small saves/s (8 cores), storage took 2.09, 1.84 and 2.42 ms with the loop and 1.92, 1.98 and 2.36
  without. Such a node has one scheduler thread and one message at a time. A third of its time is one write and fsync per block. A save still
  takes three requests and three acknowledgements: overlapping the fsyncs needs each node's acknowledgement.
- **Writing from the gateway's request goroutine**, without the hand-off: 0.78, 0.78 and 0.81 ms in the gateway, against 0.73, 0.72 and 0.82
  with the polling loop and 0.85, 0.87 and 0.81 with neither (`peak` at 2,600 saves/s, 8 cores).
- **Short kernel time slices** (`sched_setattr`) for storage and metadata nodes raised the p99 of `peak --rate-scale 2` from 276 to 1,065 ms
  (one run each). They preempt the gateways, whose threads already wait for a CPU 1.7 times as long as they run.

## What remains

Under `peak`, a storage node spends 25% in socket calls, 10% in AES-GCM, 12% in file writes and fsync, 6% in copies and 9% in the scheduler.
