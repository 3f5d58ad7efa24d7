# The gateway's cost per device and per save

## Problem

The first version of `peak --scale 0.3` cost 135 KiB of gateway memory per device (target: 64) and 1.36 ms of gateway CPU per
save. The wrong guess was that streams would dominate memory. A stream costs 15 KiB. The idle *request* connection beside
it held a grown goroutine stack, two `net/http` buffers and a TLS receive buffer, all doubled by the collector's headroom.

## Memory

`peak --scale 0.1 --gateways 1`, 7,800 devices, 20 s, one run each on a shared machine:

| Change | RSS MiB |
|---|---|
| Before | 971 |
| Idle connections are parked outside `net/http` (d360cc9) | 784 |
| At most 2,048 cached blocks, and `GOGC=50` (aa1787f; not measured separately) | 572 |

Then 54% of the live heap was the receive buffer of `crypto/tls`, which grows to about twice the largest record and is never
released. The SDK now sends messages up to 2 MiB in records of 3,500 bytes. On the model below RSS fell from 576, 590 and
587 MiB to 461, 462 and 454, with no measurable CPU cost. Those runs also closed surplus idle connections after 5 s; that
was dropped, because it causes handshakes.

Full `peak` uses 70 KiB per device at 5,400 saves/s and 88 KiB at 9,000, caches and requests in flight included. The
target is missed under load. What remains is mostly the parked goroutine's stack (about 9 KiB) and TLS state.

## CPU

The model is one tenth of `peak` at twice the rate: 6,000 devices, a company folder of 200, 1,800 saves/s, one gateway with
3 scheduler threads, data on tmpfs, and everything on one 8-core virtual machine.

| Variant | Gateway CPU ms/save | Decision |
|---|---|---|
| `net/http` for every request | 0.917, 0.933, 0.905 | |
| Direct commits and fetches (067136a) | 0.802, 0.806, 0.774, 0.796 | Kept: 13% less |
| The same with goccy/go-json | 0.802 | Dropped: 2.3 times faster in a microbenchmark, no gain here |
| Heap in huge pages (on the 600 ms variant: 0.773, 0.804, 0.779) | 0.786, 0.764, 0.772 | Dropped |

The direct path is not a second HTTP server. It recognizes one strict form of two requests, calls the same handler, and gives
every other byte sequence to `net/http`. A fuzz test compares its parser with `http.ReadRequest`.

The profile is now flat: 37% system calls, about 7% garbage collection, and code that runs with cold caches (decoding a commit
takes 7 µs in a loop and roughly three times that here).

Not built: authorizing a block fetch from the ring instead of by a linearizable read. It would save one shard read per download,
but a removed member or a purged block would stay readable for as long as the feed lags.

## Full peak

One 20 s run each at 9,000 saves/s, at 65d8530, on a 32-core machine that ran nothing else. Its host was contended during the
first two, so the rows do not rank the options.

| Options | Save p50 / p99 ms | Cores used |
|---|---|---|
| Default: 10 gateways, 12 load processes | 332 / 3,162 | 26.1 |
| `watch.max_coalescing_interval=600ms` | 100 / 790 | 24.4 |
| `GOGC=200` in every process | 70 / 350 | 24.5 |
| `--gateways 8 --workers 8 --shards 5` | 48 / 324 | 24.7 |
| Default at 5,400 saves/s (15 s) | 20 / 73 | 23.6 |

CPU use hardly depends on the rate, because batches grow with it. Eight load processes ran out of descriptors in a later run.

The SDK's watch used to take the idle request connection, so every device's first save paid for a handshake. Keeping that
connection took the median from 1,098 to 367 ms (one run each, shared machine).

`GOGC=50` made a gateway with few devices collect every 32 MiB, so the headroom now has a floor of 160 MiB (not measured
separately; the memory figures above precede it).

## Failover and reconnection

All runs are on a shared machine with 2 to 9 cores of unrelated load.

`failover` with 60,000 devices at 4,500 saves/s lost no save. Storage and metadata faults kept each second's p99 under 0.8 s,
but a paused gateway broke P7 (maximum 6.6 s): its 6,000 devices need two handshakes each. The watch now keeps its probe's
connection, and queued handshakes are served in order until they near their timeout. Two runs with gateway faults only then
gave maxima of 9.5 s (9 cores of unrelated load) and 4.6 s (6.8 cores, and the headroom floor), so P7 is marginal here.

`reconnect` fails. At full size and half rate, throughput had not recovered 18 s after the storm and entries were up to 78 s
late. With 19,640 devices they were up to 22 s late. A load process runs 5,000 devices on 2 to 4 scheduler threads, and its own
scheduling delay reached 6 to 13 s, so it abandons connection attempts after 1.5 s and repeats them. How much of the failure
remains with devices on their own processors was not measured.

`BenchmarkPopularFile` (2,000 new connections download one 8 MiB file) takes 2.9, 2.0 and 1.9 s and reads each block from storage once.
The slowest save of another user meanwhile was 367, 186 and 381 ms.

## Later

[The device channel](device-channel.md) has replaced the direct HTTP path, parking, and the SDK's own pool and dial policy. Their code is at 596f63c.
