# The roofline of one save

## Problem

A new 64 KiB file should cost the servers half of Ceph's 1.6 ms of CPU. At first it cost 1.7 ms at 9,000 saves/s and 1.35 ms in overload.
This entry compares that with what the hardware requires. All figures are for `block-write --plaintext` with five voters.

## The floor

Unit costs come from the survey that preceded the project, unless another entry is named.

| Work | Count | µs each | µs |
|---|--:|--:|--:|
| HTTP/1.1 request with 64 KiB, the server's half | 1 | 70 | 70 |
| SHA-256, in the gateway only | 1 | 54 | 54 |
| CRC32C, in the gateway and each node | 4 | 4 | 16 |
| 64 KiB over loopback TCP, both ends | 3 | 52 | 156 |
| Buffered write with a shared fsync ([segment-engine.md](segment-engine.md)) | 3 | 104 | 312 |
| Applying the commit (as profiled below, so not a hardware limit) | 5 | 21 | 105 |
| Delivery to the writer's own stream | 1 | 20 | 20 |
| Total | | | **733** |

The target of 0.8 ms leaves 9% for scheduling, Raft, JSON, authentication and garbage collection. TLS adds up to 0.43 ms by the
same survey; about 0.3 ms was measured.

Each save writes 192 KiB. At the surveyed 1,700 to 2,700 MiB/s the disk allows 9,000 to 14,000 saves/s, and one fsync per copy would allow
3,400 to 4,200. CPU would allow about 30,000. So the disk is the limit, and Ceph stops at the same 8,800 writes/s.

## Measured at first

Two runs at 9,000 saves/s on the shared machine, whose disk was saturated, so batches were larger than on a quiet one. One was
profiled (021f2d6). The other sampled `/proc/PID/io` for 3 s (073fe41); it divides by the offered rate, so its counts are about 10% low.

| Per save | Gateway | Three storage nodes | Five metadata nodes |
|---|--:|--:|--:|
| CPU, µs | 465 | 576 | 287 |
| of which system calls | 124 | 290 | 36 |
| of which hashes | 54 | 13 | |
| of which copies in user space | 26 | 101 | 15 |
| of which the Go scheduler | 44 | 39 | 23 |
| Read calls | 3.5 | 3.9 | 1.6 |
| Write calls | 2.7 | 2.1 | 0.8 |
| Voluntary context switches | 1.5 | 2.9 | 2.4 |
| fsyncs | 0 | 0.024 | 0.036 |
| Bytes written to disk | 0 | 181,500 | 850 |

## Headroom

| Candidate | Estimated upper bound, µs | Outcome ([block-path-cpu.md](block-path-cpu.md)) |
|---|--:|---|
| `pwritev` from the request buffer, without the segment's staging buffer | 37 | Not built: direct writes need the aligned buffer, and gained 35 |
| No read-ahead or cork copy on plaintext connections | 38 | Part of the event loop |
| One scheduler thread per storage node | 180 | Replaced by the event loop, which gained 240 with the row above |
| Forward the received frame without marshalling it again | 21 | Built |
| Timer slack | Not foreseen | Gained 75 in storage nodes |
| Parallel writes instead of the chain | 200 | A setting, not measured again; see [block-replication.md](block-replication.md) |

I predicted that these would leave 1.2 ms. With them, the chain, and separate work on the other roles, a save costs 1.06 ms (cef0075):

| µs per save | Gateway | Three storage nodes | Five metadata nodes |
|---|--:|--:|--:|
| Measured, median of three | 456 | 367 | 242 |
| Floor, with 20 for each direct write | 174 | 202 | 105 |

The gateway is now furthest from its floor. A quarter of its time was scheduling and a tenth SHA-256.

## Small saves

On `peak` the mean save is 10 KiB, and messages dominate. A save causes about 53 deliveries, which at 21 µs each would cost 1.1 ms
without coalescing. Adding the rows above at a sixth of their bytes gives roughly 1.5 ms, or 0.6 ms if ten deliveries remain.
18,000 saves/s on 32 cores allow 1.78 ms, the load generator included.

## One `peak` save on the device channel

A mean save has 10 KiB, 53 deliveries and about one download. The counts are from one run of 292f96e at 9,000 saves/s with 60,000 devices,
sampled from `/proc` for 2 s on an otherwise idle 32-core VM. The floors assume 16 ms rounds and a 700 ms delivery interval, which the SLO allows.

| Per save: floor, measured | Gateways | Storage | Metadata |
|---|---|---|---|
| Write calls, each at least one packet and one TLS record | 9, 12.9 | 1.5, 2.3 | 0.5, 1.0 |
| Read calls | 4, 7.6 | 2.5, 7.1 | 0.5, 1.5 |
| Voluntary context switches | 0.2, 2.5 | 0.3, 2.1 | 0.2, 1.6 |
| KB written to sockets and files | 30, 35 | 60, 64 | 4, 5.5 |
| CPU ms | 0.25, 1.00 | 0.12, 0.45 | 0.12, 0.39 |

The floors are estimates. A gateway's writes are 5.3 heartbeats or deliveries (one per device every 1.25 s), one acknowledgement, one download, and two requests to storage.
Their CPU time counts 12 µs per call, AES-GCM and SHA-256 on the bytes, and for metadata five applications of 21 µs. The whole machine sent 31 TCP segments per save, devices and acknowledgements included.
That run's host was slow: see [adaptive-batching.md](adaptive-batching.md) for the spread between hosts.

Bytes are at their floor; calls and wake-ups are not. Every Go reader makes one failing read before it parks, and a goroutine that wakes on an idle core runs with cold caches.

The checks that were added after 596f63c, as shares of their role's profile on a loaded machine:

| Check | Share | Outcome |
|---|--:|---|
| A segment's path is checked around each batch and verified pin | 2.9% of storage (5.5% with 8 ms batches) | Kept |
| The caller's role is checked for each RPC | 1.8% of storage | Kept |
| Carried-over blocks are verified | 4.2% of storage | Kept |
| Strict JSON | 3.4% of gateways, the decoding itself included | Kept |
| The editor's role is read before blocks are stored | One metadata read per writer and 10 minutes | A subscription's own read now fills the cache |

One run of `block-write --plaintext` for 10 s (292f96e) acknowledged 9,000 saves/s with a p99 of 52 ms for 2 s, and then 1,900 to 3,000, with 4,292 errors.
I suspect the virtual disk, which has fallen to about 420 MiB/s before; that would allow 2,200. It was not confirmed.
