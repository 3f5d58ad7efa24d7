# Batching by load

## Problem

Fixed intervals (rounds of 10 ms, fsyncs every 8 ms, polling every 1 ms) gave `peak --scale 0.3` a median of 19 ms, against 9 ms in c141a7b.
At 9,000 saves/s the same intervals were too short: the profiles were flat, and their largest part was socket calls and wake-ups, whose number follows the rounds.

## The trade-off

All figures: an otherwise idle 32-core VM, `peak.json` without its fault, 2 s of warm-up and 5 s measured, three alternating runs.
`--scale 0.1` keeps the setup short, so gateways have fewer heartbeats than in `peak`. CPU is server ms per save. The code is 7b5602f, with the intervals as settings.

| Round, fsync, poll, feed (ms) | Saves/s | Save p50 ms | Save p99 ms | CPU |
|---|--:|---|---|---|
| 10, 8, 1, 20 (596f63c) | 9,000 | 28.9, 25.5, 23.2 | 84, 52, 48 | 1.78, 1.60, 1.52 |
| 10, 8, 4, 20 | 9,000 | 38.4, 36.9, 36.4 | 73, 67, 70 | 1.49, 1.33, 1.35 |
| 20, 16, 4, 40 | 9,000 | 45.8, 46.1, 46.6 | 84, 84, 86 | 1.16, 1.14, 1.10 |
| 2.5, 0, 1, 20 | 2,700 | 10.2, 9.4, 9.3 | 25, 22, 22 | 3.31, 3.20, 3.17 |
| 1.25, 2, 0, 20 | 2,700 | 9.0, 8.5, 8.6 | 22, 20, 20 | 3.47, 3.35, 3.33 |
| 0, 0, 0, 20 | 2,700 | 8.8, 7.4, 7.7 | 20, 19, 20 | 3.55, 3.38, 3.39 |

Intervals of a millisecond or two save almost nothing, so a quiet node uses none. Long ones save 29% for 20 ms of median.

## Decision

`internal/base/pacing` measures a node's request rate every 250 ms, and selects none, a quarter, a half, all or twice the busy interval. The steps divide
each other, so nodes at different steps still wake together. The busy intervals are 16 ms for rounds, 32 for feeds, 12 for fsyncs and 4 for polling,
which leaves more of the 100 ms target than 20 and 16 did. Gateways learn each node's round interval from its feeds. Four settings became constants.

My first version counted reads too, and `--scale 0.3` still had a median of 19 ms. Counting only commands gives 7.5 ms, with a p99 of 16 (one run).
Doubled intervals at 9,000 saves/s cost 1.30, 1.28 and 1.26 ms against 1.71, 1.43 and 1.44, with a p99 of 108 ms. So they start only at about 1.5 times the peak.

A batch may now cost twice as much, because a shard proposes one batch per round and its capacity would otherwise have fallen with the longer round.

**Cost.** A cluster below the thresholds spends more CPU time per save than before, most of it in metadata nodes (at `--scale 0.3`, single runs gave them 1.5 against 0.6 ms, and all servers 3.7 against 2.3).
The thresholds are rates, not CPU use, so they do not know how large the machine is.

## Hand-written runtime code

Such code stays only if it gains 10% of server CPU or p99. The same runs, at 9,000 saves/s:

| Version | CPU | Save p99 ms | Memory of all servers, GiB |
|---|---|---|--:|
| With all three | 1.78, 1.60, 1.52 | 84, 52, 48 | 4.8 |
| Without `eventloop` | 1.56, 1.57, 1.51 | 46, 46, 45 | 4.6 |
| Without `heaptuning` (no ballast, `GOGC=100`) | 1.55, 1.58, 1.48 | 49, 57, 48 | 3.4 |
| Without `netio` | 1.62, 1.67, 1.57 | 50, 71, 47 | 4.8 |
| Without `eventloop` and `netio` | 1.71, 1.67, 1.66 | 51, 47, 48 | 4.7 |

`heaptuning` gained nothing, and was removed in d2c895a. `GOGC=300` later gained nothing either (1.42 and 1.25 against 1.35 and 1.26).

I removed `eventloop` in the same commit, and that was wrong. I took its gain at a 4 ms interval to come from waiting, and put a timer in the RPC send queue instead.
But a timer only gathers writes. Polling also spares the receiver its wake-ups and failing reads. Later runs, with the device channel and the block index on disk, 4 s each:

| Version | CPU | Of it storage | Storage context switches per save |
|---|---|---|--:|
| A timer in the send queue (97b5c84) | 1.71, 1.43, 1.44 | 0.46, 0.32, 0.32 | 2.3 |
| The loop, polling every 4 ms under load (b931c1f) | 1.35, 1.26, 1.26 | 0.25, 0.23, 0.23 | 1.3 |

The loop saves 12%, so it is back. The timer in gateways too had changed nothing (1.50, 1.49, 1.49 against 1.83, 1.48, 1.50).

Without `netio`, the timer version cost 1.65, 1.58 and 1.54 against the same 1.83, 1.48 and 1.50. That is 3 and 7% in the two undisturbed pairs, so its raw system calls are removed.
Its corking and read-ahead were judged later, in three alternating runs on a VM with 8 cores, with four storage nodes and three voters. Server CPU in ms per save:

| Workload | With | Without, and with full TLS records |
|---|---|---|
| `peak --scale 0.2` | 2.67, 2.53, 2.71 | 2.60, 2.65, 2.55 |
| `block-write --scale 0.1` | 4.13, 3.57, 4.01 | 4.24, 3.83, 4.07 |
| Files of 8 MiB in blocks of 4 MiB, each downloaded once | 188, 225, 203 | 191, 227, 210 |

They gain at most 4%, and are removed from the servers. Small TLS records stay, with the cork that sends them in one write from a device: gateways held 695 against 789 MiB for 12,000 devices.

None of this was repeated on separate machines. Hosts differ: the first run of each series was 7 to 23% more expensive than the others.

## A starved host

Single runs of a49ec10 fell on a host that withheld 5 to 11 cores, against under one in the runs above, so they compare with nothing. `peak` acknowledged 6,899 saves/s
with 20,435 P7 violations, twice the peak 9,744 with 55,090, and `rename.json` 19,727 of 54,000 with 516 violations. `--scale 0.3` had a median of 52 ms.
`hot-folder.json` held its rate, with a p99 of 132 ms. The doubled intervals and the removal of the raw system calls still need a run on a quiet host.
