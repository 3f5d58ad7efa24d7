# The first release on 400 storage nodes

`peak` with 60,000 devices meets the SLO at 9,000 and 18,000 saves/s while one of 40 storage machines is lost, and at 31,500 saves/s without a fault.
That is 54 to 64% of linear from a quarter of the size, which **misses the target of 80%**. No run on this page had a violation.

| Saves/s | The machine is | Commit | Save p50; p99, ms | Worst second's p99, ms | Visible p99; maximum, ms | Failed saves |
|--:|---|---|---|--:|---|--:|
| 9,000 | destroyed | 35ab2f7 | 34; 101 | 128 | 175; 356 | 0 |
| 9,000 | killed and wiped | 3bba442 | 37; 98 | 199 | 167; 326 | 0 |
| 9,000 | killed and wiped | 3bba442 | 33; 73 | 90 | 173; 631 | 0 |
| 18,000 | destroyed | 8f44a3b | 41; 130 | 262 | 274; 506 | 0 |
| 18,000 | killed and wiped | 3bba442 | 43; 126 | 198 | 440; 2,572 | 0 |
| 18,000 | killed and wiped | 3bba442 | 39; 105 | 144 | 283; 487 | 0 |

A destroyed machine goes silent, whereas killed processes reset their connections. The machine held only 0.2 to 0.3 GB, which was repaired within 2.1 s of `out`.
About 99% of saves were acknowledged, and the rest were conflicts or abandoned uploads. The [entry on scaling](scaling.md) has the incomplete, failed and earlier runs.

## Hardware and method

| Size | Storage machines (nodes) | Metadata | Gateways | Load machines | Devices | Partitions; shards |
|---|--:|--:|--:|--:|--:|---|
| Quarter | 10 (100) | 5 | 6 | 4 | 16,500 | 1,024; 16 |
| Half | 20 (200) | 10 | 12 | 8 | 31,000 | 2,048; 32 |
| Full | 40 (400) | 20 | 24 | 16 | 60,000 | 4,096; 64 |

- The machines are virtual, with 4 GiB per core: 4 cores for a server and 8 for load. Their speeds differ by up to a factor of 2. Steal time was typically 2 to 9%, and up to 47% on single machines.
- Traffic passes through user-space tunnels with a round trip of about 3 ms. The tunnel and the kernel use over half of each server's CPU time.
- The ten storage nodes of a machine share one 8 GiB virtual disk. The five failure domains are labels on the machines.
- Each run has a new cluster that follows [deployment](../docs/operators/deployment.md): TLS, fsync, five voters, 4 MiB blocks, `--cpus 1` for storage nodes, 1 ms of timer slack, and defaults except `repair.out_delay=5s`.
- A load machine runs two workers. Outside the rate series, the namespace with 2,000 devices has a machine to itself.
- The **clock error is 0** outside the rate series, because one worker times both ends of a latency. Repair times come from polling every 0.6 s.
- Every journal and delivery is checked. Runs with faults read back 20 to 30% of the revisions unless stated, and the rate, repair and storage series 2 to 5%.

```sh
tessera init cluster --storage-nodes 400 --partitions 4096 --shards 64 --set repair.out_delay=5s
tessera-bench worker workloads/peak.json --cluster cluster.json --index INDEX --count 31 --start-at START --seed START \
  --scale 1 --rate-scale 2 --read-back-fraction 0.2 --result result-INDEX.json    # once for each worker
tessera-bench merge result-*.json --report report.json
```

## Highest rate within the SLO

Runs of 20 s without faults on 35ab2f7. The smaller sizes ran as several clusters at once. Each figure is the save p99 in ms of one run, and bold runs missed the SLO.
One load machine cannot receive the largest namespace's 1.4 million entries per second, so these runs use [`--split-watchers 50ms`](../docs/contributors/benchmarking.md#several-machines).
That overstates its visibility delays by the commit's duration and a clock error of 50 ms. The visible p99 was at most 442 ms.

| Size | Saves/s: p99 | | | Highest rate at which every run passed | Of linear |
|---|---|---|---|--:|--:|
| Quarter | 12,375: 178, 206 | 13,500: 188, 219, **391** | 14,625: 194, 221, **277** | 12,375 | |
| Half | 22,500: 217, 217 | 24,750: **315**, **371** | | 22,500 | 91% |
| Full | 31,500: 177, 230, 232 | 33,750: **252** | 36,000: **428** | 31,500 | 64% |

By the median run, a quarter reaches at least 14,625 saves/s; no higher rate was tried. Against that, half and full size are 77% and 54% of linear.

At the limit of every size, storage machines and gateways are 64 to 73% busy. A larger cluster reaches that at a lower rate per machine:
it has more pairs of nodes, so fewer messages share a packet. A gateway sends 13 packets per save at full size and 7 at a quarter.

Offered 60,000 saves/s, the full size acknowledged 53,184 per second, and most of the rest timed out. The latest delivery took 4.1 s (4dac193, one run).

## Faults at full size

One run each, at 9,000 saves/s on 8f44a3b. No save failed. The first four faults follow each other in one run, and the gateway and the metadata node do not return.

| Fault | Worst second's save p99, ms | Latest delivery, s | Recovery |
|---|--:|--:|---|
| A gateway is killed | 102 | 0.3 | |
| The leader of three shards loses power | 659 | 0.8 | Its voters are replaced 2 s after `out` |
| A domain is cut off from all machines for 15 s | 1,770 | 2.5 | Healthy 9 s after its return |
| Server clocks jump by -2 days to +1 year and back, during a GC cycle with no grace period | 141 | 1.5 | |
| A storage machine is destroyed, and a second about 1 s into its repair; 0.8 GB each | 344 | 0.6 | Healthy 14 s after the first `out`; `tessera fsck` passes |
| 40 nodes join 400, with default settings | 356 | 0.6 | Balanced after 15 s. From the third second, each second's p99 is at most 234 ms |

### Power loss of every server

At 9,000 saves/s, all server processes are frozen at one instant, every machine loses its unsynced writes, and the processes start again 17 s later.
Times count from that start, and the first two come from the servers' logs.

| Commit | Groups elect leaders | Gateways serve | Last device catches up | Failed saves | Revisions read back |
|---|---|---|--:|--:|--:|
| 4dac193 | 0.6 to 1.6 s | 2.1 to 2.4 s | 3.3 s | 119,740 | 71,513 (20%) |
| 3bba442 | 0.6 to 1.2 s | 1.7 to 2.6 s | 3.9 s | 113,054 | all 362,225 |

P7 applies once a gateway reaches a quorum. The runs are stricter: `--outage 5s,22s` ends at the start of the processes.
The last device caught up 1.2 and 2.1 s after the first gateway served. Saves resume when gateways serve, and the queues of the busiest writers drain 16 s or more after the start.
The clusters held about 10 s of load, so these times omit the opening of large stores.

### All devices reconnect at once

`reconnect.json`. The group `control` stays connected. A second copy of it runs on a load machine of its own.

| Commit | Duration | Latest delivery | Save p99 of `control`; of its copy | Save p99 of all groups |
|---|--:|--:|---|--:|
| 2daa8ef with 50d34de | 25 s | 1.3 s | 188; 157 ms | 1,114 ms |
| 3bba442 | 40 s | 1.5 s | 249; 151 ms | 811 ms |

The devices that stay connected meet the SLO. Those that reconnect miss it, because their first saves wait for handshakes.

## Repair

One storage machine with 1.0 to 1.2 GB is killed and wiped at 2,250 saves/s per quarter (35ab2f7). The time runs from `out` until every partition is healthy.

| Size | Time, s | Rate, MB/s | Worst second's save p99 during the repair, ms |
|---|---|---|---|
| Quarter | 7.0, 7.5, 7.6, 8.4 | 140 to 160 | 131 to 160 |
| Half | 3.6, 5.1 | 200 to 270 | 101 to 106 |
| Full | 3.7 | 300 | 103 |

Repair gets faster with size, but less than linearly on so little data. Each disk starts at `repair.min_rate` and raises its rate gradually.

## Stored data

Both clusters were filled mostly by `render.json`. Sizes include copies.

| Commit | Block size | Stored | Blocks per node | Bytes per node | Bytes per machine | `tessera fsck` |
|---|---|--:|---|---|---|---|
| 35ab2f7 | 64 KiB | 251 GB | -4.6% to +3.5% | -4.9% to +4.0% | -1.1% to +0.9% | No result: the cluster was stopped 27 s into it |
| 9e636a4 with unmerged changes | 4 MiB | 248 GB | -2.9% to +3.4% | -16% to +23% | -4.3% to +4.3% | No damage; 14 s, largely from the page cache |

Percentages are deviations from the mean. With 4 MiB blocks, most of a node's 650 MB is about 100 blocks, and the deviation falls with the square root of that count.

## Distant devices

A delay of 40 ms is added to the device's link, for a round trip of 44 ms. The median small save costs one round trip.

| Added delay | Save p50, ms | Save p99, ms |
|---|---|---|
| None | 28, 28, 30 | 60, 54, 61 |
| 40 ms | 69, 69, 69 | 180, 134, 123 |

These are three runs of about 480 saves from the `home` group of `peak`, at quarter size (43e8713).

| Link; file | Cluster | `tessera put`, Mbit/s | `tessera get` | Plain TCP up | Plain TCP down |
|---|---|---|---|---|---|
| 100 Mbit/s; 64 MiB | Quarter; client e6fc9ca | 80, 54 | 87, 86 | | 95, 94 (one stream) |
| 1 Gbit/s; 512 MiB | Three storage machines and a gateway; 35ab2f7 | 411, 356, 384 | 457, 504 | 568, 477, 677 (12 streams) | 624, 688, 799 (12 streams) |

**Transfers do not fill the 1 Gbit/s link.** They reach about 70% of what 12 plain TCP streams do. Their rates include process start and
the commit or the local write, and `put` hashes the whole file before it sends.
