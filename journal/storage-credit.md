# Credit from the disks

## Problem

`workloads/render-storm.json` adds 2.5 GB of renders to 200 small saves per second, on six disks of 40 MiB/s. In 247be6d, 1,091 small saves and 26 renders failed, and the disks wrote 4.5 times the uploaded bytes.

- Blocks of 4 MiB and small saves shared one FIFO queue at each disk.
- Three limits in the gateway (on saves, on each transfer, and on bulk bytes) each inferred a size from latency. None knew a disk's queue, and uploads of blocks passed only the last.
- The timeout and the hedge delay included the time in those queues. A saturated cluster therefore looked like a set of slow nodes, and received extra copies.

## Design

[The manual](../docs/contributors/scheduler.md#disks-and-links) describes the result. These choices were made by reasoning, and the alternatives were not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who sizes a gateway's window at a disk? | The disk, from its rate and the bytes of the other gateways | The gateway, from latency. A chain's latency does not say which disk is full, and gateways do not converge to equal shares |
| What limits a slow link? | One window for the gateway | One for each node. With 400 nodes, one block for each is 40 s of a 100 Mbit/s link |
| What waits for credit? | A group of up to 4 MiB | Each block. With 64 KiB blocks the queue has thousands of entries to scan at each acknowledgement |
| How do small writes pass a large block? | They get an fsync of their own before it | A second open segment, written in slices. It would remove the wait for one block, which is 27 ms on a disk of 150 MiB/s, but recovery and the trash log assume one order of records |
| What is a slow node? | One whose write was overtaken eightfold, or is silent | One that reports a low rate. With group commit, the rate of an unsaturated disk is only its load |

## Results

Three runs each on an otherwise idle 32-core VM. The cluster had six of its cores and kept its data in memory, so the fault alone set the disks' speed. The other cores ran the measurements of the next two sections.

```sh
BIN=bin/faults scripts/measure-disk-use workloads/render-storm.json --storage-nodes 6 --gateways 2 --set block.size=4MiB
```

| Disks | Small saves, p50 ms | p99 ms | Failed saves | Share of the disks' rate |
|---|---|---|--:|---|
| 40 MiB/s, fsync 2 ms | 74, 77, 75 | 133, 138, 138 | 0 | 85, 86, 85% |
| 100 MiB/s, fsync 12 ms; another seed and 1.6 times the renders | 107, 98, 99 | 774, 214, 200 | 0 | 54, 66, 66% |

The host withheld CPU time in the run with 774 ms. The slowest render took 31 s. In two runs on a shared machine, the disks of the first row wrote 3.00 times the distinct bytes.
The figures of 247be6d above are from one earlier run, and were not repeated alternately.

**The second row misses 85%.** A block takes 40 ms and an fsync 12, so one block for each fsync allows 77%, and 62% with a batch of small writes between two. Reaching 85% takes two blocks for each fsync, for which small saves would wait.

Single steps, in single runs of the first row on a shared machine:

| Step | Small p99 ms | Share of the rate |
|---|--:|--:|
| Classes, credit and hedges on evidence | 228 | Not measured |
| A block that exceeds the limit does not share the interactive fsync | 146 | 73%, with two renders timing out |
| Admission ignores 12 waiting blocks, and a block is written in one call | 157 | 78% |
| Admission ignores 24 | 138 | 84% |

A model of the queues (`disk_use_test.go`) showed why. Six disks and two gateways reach 88, 92 and 97% with 8, 20 and 40 blocks at each gateway, and doubling the credit changes that by at most 2 points. What matters is a choice of waiting blocks.

About 6% of the small writes still go to a standby during the burst, when one member is writing a block and the standby is not.

## Timers

`peak.json` without its fault, `--scale 0.1 --rate-scale 10`, 5 s measured, in turn. CPU is ms per save. The host was contended during the first run of the first two rows.

| Version | Server CPU | Of it storage | Save p50 ms | p99 ms |
|---|---|---|---|---|
| Current | 1.55, 1.02, 1.16 | 0.41, 0.19, 0.22 | 38, 31, 33 | 114, 51, 59 |
| No event loop, in storage nodes or gateways | 1.68, 1.28, 1.42 | 0.46, 0.31, 0.32 | 31, 24, 26 | 116, 46, 71 |
| No sync interval: each fsync starts when the last has ended | 1.13, 1.14, 1.23 | 0.28, 0.27, 0.29 | 25, 25, 26 | 41, 51, 52 |

Both stay. In the undisturbed runs the loop saves 18 to 20% of server CPU time. The interval saves a quarter of the storage nodes', which is 6 to 11% of the total. Each adds 7 ms to the median.
Storage remains at 1.6 to 1.8 times its floor of 0.12 ms.

## CPU time per uploaded byte

CPU seconds per GiB at 373 MiB/s with 4 MiB blocks, alternately before this work (d75c250e) and after it. The gain includes writing a large record straight from its request, and gathering TLS records into larger writes. They were not measured apart.

| Role | Before | After | Floor |
|---|---|---|--:|
| Gateway | 4.0, 3.4, 3.7 | 3.1, 3.1, 3.2 | 2.2 |
| Storage | 10.4, 7.7, 8.2 | 6.6, 6.5, 6.9 | 5.6 |

In a profile, `crypto/tls` copies each byte once in each direction, which the floors omit: 0.4 s in the gateway and 0.85 s in storage. The gateway's one avoidable copy, into the RPC frame, costs 0.2 s.
It stays, because a hedged write returns its buffer while a stalled connection may still refer to it.

## Wrong guesses

- A queued write first expired 10 s after its arrival. On uniformly slow disks that refused writes for which the gateway still waited, and 9 to 11 of 24 blocks went to a standby in a simulation. It now expires only if the disk finished nothing for that long.
- A block joined the interactive batch if half of it fitted the limit. Small saves then waited for two blocks, and their p99 was 228 ms in one run on a shared machine.
- Reads were hedged when none had finished for a second. Three connections that share a slow link finish nothing for longer than that, so the test is now whether bytes arrive.
- The link window first shrank whenever a write took over a second, and a disk granted only 400 ms of its rate. With an fsync of 600 ms both fell to their minimum although nothing was queued. The window now allows for the latency of an idle link, and a grant covers three batches.
- The duration of an fsync was taken from small batches only. Without any, bulk batches shrank to 256 KiB, and 256 MiB of uploads took 36 s instead of 3.5 with an fsync of 30 ms. A periodic probe now measures it.

## Beside 247be6d

247be6d and 6a8c1fab ran `render-storm` alternately, three times each, with the data in memory. The small saves' p99 was 10,027 ms in each run of the first, with 408, 374 and 280 failed requests. The second had 131, 126 and 131 ms, and no failure.
That is the gain of the whole scheduler, not of disk credit alone. The same series had `peak`, `reconnect` and `bulk-import` at full size, but my time limits ended those runs on both versions before their reports.
