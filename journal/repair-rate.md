# The rate of repair

## Problem

Repair should restore three copies within 20 s, or use half of a capped disk's spare bandwidth, while the save p99 stays
within 1.5 times its value before the failure.

The first measurements used the shared development machine at a load average near 100. The save p99 was 300 ms or more before
any fault, so they said nothing about the scheduler. Tuning therefore used a model on a fake clock
(`internal/storage/throttle/disk_model_test.go`): the real scheduler, 11 disks with group commit, and the file sizes of `repair-capped.json`.

## Model results

Each cell is the p99 during repair over the p99 before, and repair's share of the spare write bandwidth. Rates count reads plus writes.
Each row changes one thing.

| Variant | 32 MiB/s disk, fixed 22 MiB/s | 32 MiB/s, adaptive | 128 MiB/s, fixed 22 MiB/s | 128 MiB/s, adaptive |
|---|---|---|---|---|
| Batches of 8 ms at the current rate, FIFO writer, mean latency, tolerance 1.25 (d5d1abc) | 1.83, 53% | 1.38, 27% | 1.14, 9% | 2.53, 30% |
| Batches of 2 ms | 1.64, 53% | 1.30, 27% | 1.10, 9% | 1.55, 31% |
| Background writes wait up to 50 ms for a gap | 1.11, 49% | 1.03, 28% | 1.05, 9% | 1.22, 31% |
| Latency weighted by batch duration | | 1.08, 39% | | 1.21, 31% |
| Tolerance 1.5 | | 1.35, 53% | | 1.30, 39% |
| Overdue background bytes limited to the foreground's (5d5d7b6, chosen) | | 1.27 to 1.33, 53% | | |

- Unthrottled repair gives 14.9 with the first variant and 10.0 with the chosen one. Ordering does not replace the rate limit.
- No fixed rate suits both disks. 22 MiB/s leaves 91% of the faster disk idle, and 100 MiB/s gives 14.8 on the slower one.
  A fixed rate remains available: set `repair.max_rate` equal to `repair.min_rate`.
- Wrong guess: a higher tolerance alone would reach 50%. With the FIFO writer, 1.75 gave 1.52 and only 41%. The plain mean is dominated
  by small writes on an idle disk, which one repair batch slows severalfold without affecting the tail.
- One overdue write per fsync gave 1.19 and 53%. It was rejected because it cannot sustain the floor on a disk with slow fsyncs.
- Tolerance 1.75 gave 1.58 and 58%.

## Real processes

"p99" is the median of the per-second p99 values, in ms, before the kill and during repair. Variants ran one after another.

Full size at a825343 on a dedicated 32-core AMD EPYC VM: 12 storage nodes, 4,500 saves/s. No run had a violation or a failed save.
Runs marked * waited for the host's CPUs, by 3 to 6 cores on average.

| Workload | Rate | Repair, s | p99 before | p99 during | Ratio |
|---|---|--:|--:|--:|--:|
| 500,000 × 2 KiB | adaptive | 3.6 | 20.5 | 40.6 | 1.98 |
| the same* | adaptive | 5.2 | 28.5 | 81.9 | 2.87 |
| the same, second death 9 s after the first* | adaptive | 17.7 | 23.4 | 72.2 | 3.09 |
| 25,000 × 64 KiB | adaptive | 3.8 | 17.5 | 19.7 | 1.13 |
| the same* | adaptive | 6.9 | 51.2 | 98.3 | 1.92 |
| the same* | unthrottled | 2.1 | 44.0 | 71.7 | 1.63 |
| Disks capped at 32 MiB/s | adaptive | 20.4 | 63.2 | 51.5 | 0.81 |
| the same* | adaptive | 22.5 | 55.3 | 113.7 | 2.06 |
| the same* | unthrottled | 16.7 | 32.3 | 712.7 | 22.1 |

The 0.81 reflects a slow start; against the 35 ms of the seconds around the kill it is about 1.5. On capped disks, about 1.8 GB
in 21 s is 7.4 MiB/s per node: an estimated 37% of the mean spare bandwidth, against 53% in the model, and 74% to 82% of the
unthrottled speed. The model gives every node endless work, whereas a real repair ends with its slowest node.

Quarter size on an 8-core VM (1,125 saves/s, 3,750 blocks of 64 KiB per node, disks capped at 8 MiB/s, floors divided by 4), three runs each:

| Rate | Repair, s | Ratio |
|---|---|---|
| adaptive | 18.5, 15.5, 16.9 | 1.52, 1.66, 1.43 |
| fixed at 4 MiB/s | 18.9, 20.4, 19.9 | 1.61, 1.22, 1.40 |
| unthrottled | 7.6, 7.0, 7.6 | 8.20, 8.78, 6.96 |

The adaptive rate is about as good as a fixed rate chosen for this disk and load, and needs no such choice.

On the shared machine at a load average above 100, the two-death run lost nothing but took 24.8 s, and deliveries exceeded the 5 s of P7.
A capped run there collapsed to 655 saves/s before any node was killed.

## A limit on blocks per second

Small blocks missed the 1.5 bound, while repair took under a fifth of its 20 s. The likely cause is CPU time per block, which delays
gateways and shards on the same machine but hardly shows in the storage node's own write latency. A minimum charge per block was
rejected unbuilt: it would lower the floor too, and the adaptive rate would rise to cancel it. `repair.max_block_rate` is a separate ceiling.

500,000 × 2 KiB at 42bc2ef on the dedicated VM, in this order:

| `repair.max_block_rate` | Repair, s | p99 before | p99 during | Ratio | Worst second |
|---|--:|--:|--:|--:|--:|
| 5000* | 9.9 | 25 | 39 | 1.6 | 116 |
| 0 | 1.8 | 23 | 48 | 2.1 | 61 |
| 5000 | 9.5 | 24 | 25 | 1.0 | 49 |
| 5000, second death 9 s after the first | 22.7 | 23 | 27 | 1.2 | 61 |

The limit spreads the same work, so the median second improves and the worst second does not: that is the second of `out`, when all
nodes start with a full token bucket. The cost is five times as long with two copies. Last copies are exempt. On the shared machine
the same run took 11.2 s with a ratio of 1.2.

## Machines that share a link

At 400 nodes a rebalance saturated the new machines. Reading the controller gave three causes. It saw only disk latency. The rate rose to the ceiling whatever
the throughput, so a decrease took seconds to have an effect. A node at the floor adopted the latency that its neighbors caused as its baseline.

A node now also pings three peers during a transfer, and targets a queueing delay. That needs no baseline, which a new node lacks.
Ten new nodes on one VM with four cores and 1 Gbit/s joined 15 nodes on three VMs, with 1.5 GiB in 4 MiB blocks and 540 saves/s. The p99 before was 35 to 51 ms.

| Controller | Median per-second p99, ms | Worst second | Rebalance, s |
|---|---|---|---|
| Disk latency only | 141, 258, 234 | 254, 485, 541 | 15, 15, 15 |
| `repair.max_queue_delay=10ms` (chosen) | 72, 73 | 135, 144 | 27, 32 |
| 5 ms | 64, 65 | 95, 140 | over 36 |
| 2 ms | 55 | 130 | over 36 |

Two changes address repair in large clusters, where a node copies about one partition. The rate can now rise from 4 to 256 MiB/s in 1 s instead of 3 s,
and up to 13 batches of one partition overlap. Only tests on a fake clock measure either alone.

## Slow fsyncs on capped disks

The real p99 before the failure was 48 ms and the model's 22 ms. With fsyncs of 6 ms instead of 1.2 ms the model gave 42 ms, and reproduced the miss.
Most background writes reached the deferral limit and then doubled the largest foreground batches.

| Model with 6 ms fsyncs; selection of background writes | Tolerance | p99 ratio | Share |
|---|---|--:|--:|
| Gaps, then anything after 50 ms | Fixed 22 MiB/s | 1.92 | 53% |
| Fill batches to a size that grows linearly with age | Fixed 22 MiB/s | 1.30 | 53% |
| Gaps, then anything after 50 ms (7e8e0fe) | 1.5 | 1.57 | 32% |
| Size grows exponentially | 2.0 | 1.73 to 2.04 | 51% |
| Size grows linearly | 2.0 | 1.61 | 54% |
| The same, and the rate bounded by 1.5 times the throughput | 2.0 | 1.37 | 53% |
| The same (chosen) | 2.1 | 1.40 to 1.47 | 56% |

Real processes on a 32-core VM. The last column is the mean number of cores that its host withheld. No run had a failed save or a violation.

| Workload | Commit | Repair, s | Share | p99 before | p99 during | Cores withheld |
|---|---|--:|--:|--:|--:|--:|
| Capped | 026c896, the old controller | 19.3 | 42% | 87 | 125 | 0.9 |
| Capped | 7e8e0fe | 21.3 | 38% | 50 | 108 | 0.1 |
| Capped, unthrottled | 7e8e0fe | 12.3 | 66% | 50 | about 1,000 | 0.1 |
| Capped | e275c6c | 17.9 | 46% | 54 | 87 | 1.9 |
| Capped | e275c6c | 23.5 | 35% | 91 | 126 | 4.7 |
| Capped, overloaded before the fault | e275c6c | 26.1 | 31% | 5,767 | 1,262 | 10 |
| Two nodes, `repair.max_block_rate=8000` | e275c6c | 18.2 | | 44 | 69 | 1.8 |
| The same | e275c6c | 22.3 | | 65 | 86 | 3.6 |
| The same | e275c6c | 34.3 | | 66 | 125 | 4.7 |

These runs do not confirm the model. Even the least contended ones miss the ratio of 1.5, and the capped one misses half of the spare bandwidth.
The injected cap does not overlap with the real fsync, so the disk's limit is 66% of the nominal spare bandwidth.
