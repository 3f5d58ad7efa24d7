# Which timers the metadata path needs

## Problem

A commit passed four timers: the gateway held requests until 2 ms before a round, a node started rounds every 16 ms, it held replies for up to 2 ms, and feeds waited for up to four rounds.
A timer should stay only if it gains 10% of server CPU time or p99.

## Measurements

`peak.json --scale 0.1 --rate-scale 10 --gateways 8` without its fault, 2 s of warm-up and 5 s measured: 9,000 saves/s. An otherwise idle 32-core VM ran the six variants in turn, three times.
The commit "Make the metadata timers selectable for a trial" has them. In the first round of runs the host withheld CPU time.

| Rounds | Request and reply timers | Feed timer | Save p50 ms | Save p99 ms | Server CPU ms per save | Of it metadata |
|---|---|---|---|---|---|---|
| 16 ms | Yes | Yes | 39, 34, 34 | 87, 55, 56 | 1.76, 1.36, 1.39 | 0.44, 0.31, 0.33 |
| **16 ms** | **No** | **Yes** | 31, 32, 31 | 59, 49, 49 | 1.63, 1.43, 1.39 | 0.41, 0.34, 0.34 |
| 8 ms | Yes | Yes | 28, 28, 26 | 52, 52, 45 | 1.67, 1.56, 1.57 | 0.45, 0.41, 0.44 |
| 8 ms | No | Yes | 25, 25, 25 | 54, 43, 42 | 1.66, 1.58, 1.53 | 0.46, 0.42, 0.40 |
| At the previous one's completion | No | Yes | 27, 25, 24 | 47, 53, 44 | 1.73, 1.77, 1.72 | 0.55, 0.62, 0.61 |
| The same | No | No | 26, 25, 26 | 49, 47, 51 | 1.85, 1.84, 1.84 | 0.61, 0.62, 0.62 |

The interval of the feeds, and that at which gateways poll storage connections, follow the rounds, so the rows with 8 ms halve them too.

## Decision

- **The request and reply timers are removed.** They gained at most 5% of CPU time and cost 6 ms at p99. The RPC send queue already gathers what arrives during a write.
- **Rounds keep their timer.** I expected completion to be as cheap. But a round takes about a millisecond on this disk, so it starts many more of them: 24% more CPU time in the two undisturbed pairs, with no better p99.
- **The feed timer stays, on weaker evidence.** It gained 4 to 7% here, with 80 feeds. The default of 64 shards and 16 gateways has 1,024, which I expect to gain more but did not measure.
- **The interval stays 16 ms.** 8 ms gains 6 ms of median for 10% more CPU time. The p99 meets its target of 60 ms here, and the CPU time misses that of 1.0 ms.

With no timer in the metadata path the median is still 26 ms, so most of it is spent elsewhere, presumably in the storage nodes' batching.

## Why a few hundred saves per second cost a core

Single runs on a busy machine, five voters. `hot-folder-control.json --shards 64` used 0.31 cores at 6 saves/s and 0.91 at 300. I did not reproduce the three cores that were reported.

- The fixed 0.3 cores are the heartbeats of 65 groups and the confirmations of their feeds.
- The rest is 2 ms per commit, because nothing is shared: at 350 saves/s a batch had 1.1 to 1.3 commands on four of the nodes. Each commit causes five fsyncs and eight messages, and each of those wakes goroutines.
  The profile has 23% in writing and syncing the log, 20% in sockets and TLS, 21% in the Go scheduler, and 6% in applying.

A round of 8 ms at that rate would hold three commits of the cluster, and so save perhaps a third of a core on five machines, for nearly twice the median of 4.6 ms. It was not built.

## What remains

Metadata takes 0.34 ms per save against a floor of 0.12, which counts only the five applications. The rest is the fixed cost of rounds, feeds and flushes.

`hot-folder.json` took 1.97 ms per commit in one run on the busy machine, against a target of 1.5: gateways 0.93, storage 0.58 and metadata 0.46. No part of its profile offers 5% of the total.

| Part | ms | Limit |
|---|--:|---|
| Deliveries: AES-GCM and `write` for 400 KB | 0.23 | The hardware's. Only smaller entries would reduce it |
| Deliveries: five copies and their bookkeeping | 0.19 | Sharing the first copy among streams would save 0.04 |
| Gateway: the save itself | 0.51 | Wake-ups and socket calls, as in [save-cpu.md](save-cpu.md) |
| Metadata | 0.46 | The four nodes that lead only quiet shards start a round for each commit. Pacing them would delay quiet namespaces for a busy one |
