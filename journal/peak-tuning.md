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
