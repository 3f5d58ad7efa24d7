# Defaults for peak load on one machine

## Problem

`peak` at 9,000 saves/s missed the SLO on 32 cores, and sometimes collapsed, although about a fifth of the CPU time was idle. The profiles were flat, so the remaining causes had to be bursts: garbage collection of 12,000 connections per gateway, and the TLS handshakes that each latency spike set off.

## Runs

`tessera-bench run workloads/peak.json --duration 14s --read-back-fraction 0.001`, **one run each**, in this order, on the shared machine. Threads are GOMAXPROCS for storage, metadata and gateway. Intervals are `metadata.batch_interval` and `storage.sync_interval` in ms.

| Change | Threads | Intervals | Save p50 / p99 ms | Other load, cores |
|---|---|---|--:|--:|
| Defaults before | 3, 6, 3 | 5, 4 | 5,734 / 14,418; P7 violated | 6.5 |
| None | 1, 4, 6 | 10, 10 | 311 / 1,565 | 1.8 |
| `GOGC=300` everywhere | 1, 3, 3 | 10, 10 | 72 / 324 | 0 |
| The same, and a watching device's second request waits 250 ms before it dials | 1, 3, 3 | 10, 10 | 69 / 237 | 0 |
| Dial delay, and gateway heap headroom that follows the save rate (as in all later rows) | 2, 6, 6 | 10, 10 | 74 / 199 | 0 |
| | 3, 6, 3 | 5, 4 | 97 / 393 | 0 |
| | 2, 6, 6 | 5, 4 | 89 / 385 | 0 |
| Coalescing up to 350 ms, feeds every 40 ms | 2, 6, 6 | 10, 8 | 61 / 169 | 0 |

I expected thread counts to matter most. Alone they changed nothing in save latency (393 against 385 ms), and lowered visibility p99 from 391 to 309 ms. The longer intervals halve the p99 while CPU use stays the same; fewer wake-ups is my guess at the reason. With the dial delay, handshakes are 0.8% of gateway CPU, against 7% in an earlier profile.

## Decision and cost

The defaults are the last row, except that feeds stay at 20 ms and storage nodes keep three threads.

- A gateway at 900 saves/s now holds about 160 KiB per device, against 88 KiB before. The target of 64 KiB was already missed under load, and the save rate matters more. An idle gateway is unchanged, and `GOGC` overrides the rule.
- N clients that each wait for their reply get at most N commits per round, so 10 ms rounds halve their ceiling. `metadata.batch_interval=2ms` suits such a cluster. This was not measured.

## Twice the peak rate

After [reconnection](reconnection.md) stopped latency spikes from causing handshakes, the large headroom was no longer needed, and thread counts
began to matter. `--rate-scale 2 --duration 12s`, **one run each** on the shared machine. Other load decided more than most changes did.

| Change | Threads | Gateways | Save p50 / p99 ms | Cores | Gateway RSS GiB | Other load |
|---|---|--:|--:|--:|--:|--:|
| Start | 3, 6, 6 | 10 | 135 / 1,843 | 29.2 | 11.3 | 2.3 |
| Fewer threads | 2, 3, 2 | 10 | 78 / 422 | 28.6 | 10.7 | 0.7 |
| Profile-guided optimization (this and the next two rows only) | 2, 3, 2 | 10 | 191 / 3,555 | 27.9 | 11.6 | 2.1 |
| | 2, 3, 3 | 8 | 105 / 872 | 27.9 | 10.5 | 2.8 |
| Coalescing up to 700 ms | 2, 3, 3 | 8 | 59 / 524 | 26.9 | 10.2 | 2.8 |
| Coalescing in proportion to deliveries, and timer slack | 2, 3, 2 | 10 | 79 / 494 | 27.7 | 10.7 | 3.1 |
| A fifth of the heap headroom | 2, 3, 2 | 10 | 68 / 420 | 27.9 | 6.4 | 1.2 |
| | 1, 2, 3 | 10 | 59 / 272 | 27.5 | 6.5 | 1.5 |
| | 1, 2, 4 | 8 | 48 / 187 | 27.6 | 6.1 | 0 |
| Five shards instead of ten, not adopted | 1, 2, 4 | 8 | 43 / 160 | 27.2 | 6.1 | 0 |

The defaults are now 1, 3 and 4 threads with eight gateways, and coalescing of 7 µs per delivery per second, up to 700 ms. The cost is a visible p99
of 480 instead of 370 ms at 9,000 saves/s. Headroom grows with the square of the save rate, which took a gateway at 9,000 saves/s from 156 to 60 KiB per device.

No gain: profile-guided optimization (1% of server CPU), `SCHED_BATCH` (p99 3,768 against 430 ms at 14,400/s, both beside 5 cores of other load), and
pinning each role to its own cores (1,335 against 272 ms in 40 s runs). An early pinned run had looked good only because nothing else ran beside it.

Short runs flatter. In 40 s runs the second half was much worse (p99 721 and 7,242 ms overall), for three reasons: repair starts, all load processes
collect at once, and buffered writes took 2.3 instead of 0.4 cores once the page cache grew into memory that the VM had never touched.
`storage.write_cache_size` addresses the last; see [block-path-cpu.md](block-path-cpu.md).

## The host decides at 18,000 saves/s

Later runs of nearly the same code were much worse, and I suspected the gateway's event loop (3a17236). Alternating 10 s runs gave a p99 of 967, 489 and
1,933 ms without it and 643, 4,686 and 2,474 ms with it, at equal CPU cost. The host withheld 0.3 to 0.4 cores in the first three and 0.5 to 0.9 in the
others, so that comparison is inconclusive. The loop stays for its gain of about 10% of gateway CPU on 8 cores, which is not confirmed here.
