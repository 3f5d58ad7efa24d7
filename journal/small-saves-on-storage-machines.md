# Small saves: sharing the work on the storage side

This family of designs leaves each block where its hash places it. The other one is in [grouping-small-blocks.md](grouping-small-blocks.md).

## Problem

On 400 storage nodes at 9,000 saves/s, a node receives about 70 copies a second. Each copy has its own wake-ups, packets and fsync, and a save costs 5 ms of CPU time
([where-the-time-goes.md](where-the-time-goes.md)). The targets are 2.5 ms, under one fsync per save, a p99 of 100 ms, and 27,000 saves/s.

`scripts/benchmark-small-saves` runs a quarter of that layout on 32 cores: 100 storage nodes, 4 gateways and 2,250 saves/s. It reproduces the cost, with 4.2 to 4.7 ms and 2.8 fsyncs per save.
It has no network, and one disk for 100 nodes instead of 16. CPU figures are ms per save, and lists of three are three alternating runs. No run broke a promise.

A storage node's profile, with 8 nodes at the same rate per node on a loaded machine:

| Share | % |
|---|--:|
| `fdatasync` | 25 |
| The runtime's monitor thread | 11 |
| The scheduler and its network poller | 10 |
| Reading, decrypting and handling requests | 12 |
| Sending replies | 10 |
| The two `stat` calls that check the segment's path | 8 |
| `pwrite` | 4 |

A copy causes ten context switches. Nearly everything in the table is paid once per wake-up or fsync, and not per block.

## Result

Aligned commit windows are the default in a busy cluster (756a575f, "Let small writes share aligned commit windows in a busy cluster").
The default of 16 ms starts at about 15,000 saves/s on 400 nodes, so **it changes nothing at 9,000 saves/s**. There, a longer `storage.commit_window` trades latency for CPU time and fsyncs.
**No design of this family reaches 2.5 ms at that rate.**

## The designs at 70 copies a second

A quiet 32-core machine with a disk. The first and last rows are 37f2cf0c. The others ran before the rule for starting windows and the lead of 8 ms existed, with windows always on.

| Design | Storage CPU | All servers | Fsyncs | p50, ms | p99, ms |
|---|---|---|--:|---|---|
| Before | 1.82, 1.60, 1.61 | 4.71, 4.18, 4.23 | 2.8 | 12, 11, 11 | 25, 22, 23 |
| Windows of 16 ms | 1.48, 1.44, 1.47 | 3.97, 3.90, 3.89 | 1.83 | 22, 20, 20 | 42, 40, 40 |
| Windows of 32 ms | 1.13, 1.12, 1.15 | 3.32, 3.33, 3.33 | 1.23 | 30, 31, 31 | 52, 53, 53 |
| 16 ms, and no chains (`storage.write_topology=parallel`) | 1.43, 1.43, 1.46 | 3.85, 3.77, 3.83 | 1.83 | 20, 21, 21 | 41, 41, 41 |
| 16 ms, and one process for 20 nodes | 0.94, 0.95, 0.96 | 3.22, 3.42, 3.37 | 1.7 to 1.8 | 20, 20, 20 | 38, 37, 37 |
| That, and one log for the process (two runs) | 1.00, 1.00 | 3.47, 3.40 | Not counted | 20, 20 | 440, 483 |
| One node per machine: 6 nodes with the same load, another allocation | 0.52, 0.48, 0.50 | 3.31, 3.10, 3.21 | 0.40 | 15, 15, 14 | 24, 24, 23 |

The script lost the third run with the log, because it read its counters after the cluster had stopped. df390262 fixed that.
A window of 48 ms ran once, on a machine with a slower disk: 1.01 fsyncs, a median of 49 ms and a p99 of 108.

### Commit windows (chosen)

The event loop stops watching a connection once it has carried a direct small write. At the end of each window it reads all such connections, and the writer syncs what was read as one batch.
Nothing waits between reading and the fsync, or between the fsync and the reply. The formats, the order of checks and the durability point are unchanged: to the rest of the system, a window is network delay.

- **The wait is before the socket, not before the disk.** An earlier attempt let only the writer wait 12 ms, and saved 3% ([where-the-time-goes.md](where-the-time-goes.md#at-the-limits)). Each request still woke the node.
- **Only some connections wait.** Polling all of them would delay reads, and a chained block at each of five hops. A connection also stops waiting in the middle of a frame, or a large one would take a window for each refill of the socket's buffer.
- **Windows end at multiples of their length in Unix time,** so a save waits for one window and not for the latest of three. Gateways and metadata nodes gain from the bursts too: with 32 ms they took 2.2 ms instead of 2.6.
- **They end 8 ms before the multiple.** Raft rounds start at multiples of 16 ms, so without that lead every save just missed one. With 10 nodes at 9,000 saves/s, the median was 33 ms without it and 23 with it (one run each).
- **They start only when one would hold 1.5 writes on the node and 160 in the cluster.** At 70 copies a second, 16 ms saves 7% of the CPU time and doubles the median, which is a poor trade.
  The second limit protects a few senders that await each reply.

I expected 16 ms to save a third of the storage CPU time at this rate, and it saved a tenth. It removes 35% of the fsyncs, but adds a timer, and a third of the windows are empty.

**Wrong at first:** one `tessera import` of 40,000 files of 1 kB exceeded both limits. On a loaded machine it took 8.8, 10.7 and 11.5 s, against 7.8, 10.4 and 10.6 s without windows.
Gateways now mark the blocks of a call with more than eight, and those do not count (1896a89e, cluster version 5). On a quiet machine, 30,000 files then started no window, and took 1.18, 1.03 and 1.45 s against 1.27, 1.33 and 1.33.

#### The default under load

df390262 against 756a575f. The host was crowded and withheld more time from the older commit's runs, so the latencies overstate the gain. The first older run of the quarter layout failed 405 requests.

| Workload | Version | Storage CPU | All servers | Fsyncs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| The quarter layout at `--rate-scale 3`, like 27,000 saves/s | Before | 1.52, 1.18, 1.16 | 2.98, 2.55, 2.51 | 0.40, 0.86, 0.72 | 569, 73, 98 | 8,061, 185, 266 |
| | After | 0.98, 1.03, 0.89 | 2.35, 2.39, 2.13 | 0.71, 0.66, 0.83 | 67, 87, 39 | 228, 233, 147 |
| `peak --duration 14s`, 10 nodes, data in memory | Before | 0.22, 0.23, 0.23 | 1.61, 1.60, 1.62 | | 35, 39, 40 | 76, 81, 90 |
| | After | 0.20, 0.17, 0.19 | 1.59, 1.46, 1.56 | | 34, 23, 29 | 84, 51, 68 |

The one disk was saturated in the first two rows, which batches writes by itself. **One pair of runs on another machine had a worse latency with windows:** at `--rate-scale 3`, storage CPU time fell from 1.21 to 0.83 ms
and fsyncs from 2.17 to 0.87, but the median rose from 27 to 40 ms and the p99 from 67 to 111. My guess is that 100 nodes syncing at one instant queue on its one disk. That was not confirmed, and 16 nodes that share a disk may show some of it.

#### Fsyncs of 10 ms

1896a89e with `SYNC_DELAY=0.01` and data in memory, alternating on a 32-core VM. The build has the fault hooks, which add CPU time. These counts include the fsyncs of background writes.

| Load | Window | Storage CPU | Fsyncs | p50, ms | p99, ms |
|---|---|---|--:|---|---|
| Like 9,000 saves/s | None | 2.37, 1.90, 1.94 | 2.45 | 27, 23, 24 | 46, 34, 35 |
| | 32 ms | 1.38, 1.51, 1.45 | 1.36 | 33, 32, 32 | 54, 56, 55 |
| Like 27,000 saves/s, one run each | None | 1.00 | 1.26 | 34 | 76 |
| | 16 ms | 0.77 | 1.01 | 33 | 54 |

On a slow disk a window costs less, because without one a write usually waits for the previous fsync on one of its three nodes.

#### Checks

`tessera-bench chaos --seed 1 --duration 50s --rate-scale 5 --scenarios power-loss,mixed,delayed-commits,domain --set storage.commit_window=64ms` ran once, with windows on 8 to 10 of the 10 nodes in every sample.
It had 13 faults and 8 GC cycles, read back 75,095 revisions, checked 64,344 blocks on disk, and found no violation. The simulations have no event loop, so they run no windows.

### Direct fan-out

Blocks of up to 64 KiB already go to all three nodes directly. Doing so for the larger ones saved 2% and no fsync, for three times their egress. The default is unchanged.

### One process and one log for each machine (rejected)

7bf42a7c, "Run a machine's storage nodes in one process with a shared log", is an experiment for a local cluster. 3797b292, "Remove the shared process and its log", reverts it.
`TESSERA_NODES_PER_PROCESS=20` runs each domain's nodes in one process. `TESSERA_SHARED_LOG=1` also replaces each segment's fsync with a copy of its new bytes in one log.

**The process saves 0.5 ms,** a third of the storage CPU time, without sharing an fsync or a connection. My guess is the shared monitor thread and warmer caches.
It is the best lead left in this family. It was not kept because a node exits when its index is damaged, and needs a restart after its disk is remounted. Both would stop a machine's other nodes, unless each could be restarted inside the process.

**The log saves no CPU time.** Every block is copied and written twice, and a node's disk alone no longer holds what it acknowledged, which the checks for old and moved disks assume.
Its p99 is probably the experiment's checkpoint, which syncs 20 segments in turn while writes wait. Its replay was not tested.

One event loop and one connection per machine were not built. One node per machine, the table's last row, is their limit. Even there a gateway sends one machine only 70 to 100 requests a second, so few share a packet.

### Cheaper appends (rejected)

297602e3, "Measure the CPU time of a small durable append in several modes", has the program, and 13b82c20 removes it. 48 processes each append 5 kB 70 times a second, on ext4 without a journal.

| Mode | The machine's CPU time, µs | Context switches | Disk requests |
|---|---|--:|--:|
| Only the wake-up | 15, 16, 19 | 2 | 0 |
| `pwrite` and `fdatasync`, as now | 182, 164, 173 | 13 | 3 |
| With a timer slack of 4 ms | 186, 170, 193 | 12 | 3 |
| As raw system calls, which stall the whole node | 176, 147, 149 | 9 | 3 |
| Linked in an io_uring | 223, 231, 226 | 15 | 3 |
| Over zeros that were written earlier | 146, 164, 156 | 11 | 2.8 |
| Direct | 162, 167, 156 | 11 | 3 |
| Direct, over zeros | 134, 138, 126 | 11 | 2.9 |

I expected io_uring to win, because it wakes no monitor thread. Its kernel worker costs more than that. No mode removes the inode's write on this filesystem.
The best saves 40 µs of a copy's 600, doubles the written bytes, and sends first reads to the disk. A journaling filesystem was not tried.

Replacing the `stat` before each batch with an `fstat` would save at most 4% of a storage node, and detect a moved file later. It was not built.

## What stands in the way

- **Gateways and metadata nodes alone take 2.6 ms** in this benchmark, and 2.2 ms with windows of 32 ms. With 0.5 ms for one node per machine, the family's limit is about 2.7 ms. At three times the rate, all servers take 2.1 to 2.4 ms.
- **Fsyncs follow the nodes, not the saves.** 400 nodes that sync every W seconds make up to 400/W fsyncs a second. Under one per save at 9,000 saves/s takes about 48 ms, half of the p99's target.
- **Packets are not shared.** A save has 12 on the storage nodes' ports, with or without windows. On 400 nodes, a connection carries four writes a second.
- With windows of 32 ms and fsyncs of 8 ms, a node's profile is as flat as before: `fdatasync` 18%, the monitor thread 19%, the scheduler 9% and sockets 16%.
