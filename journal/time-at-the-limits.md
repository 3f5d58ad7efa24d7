# Where the time goes at the limits

## Before the work on memberships, overload and small saves

The code is f5b2e58f. One virtual machine with 32 cores ran the servers and 60,000 devices, with the data in memory, so no time went to a disk. Each column is one run, with the profiler on.
Times are in ms. Three values are the median, the 90th and the 99th percentile; for the phases they are the upper bounds of histogram buckets, which are a factor of 1.4 or 2 apart, and include the set-up.

| | `peak` | `peak --rate-scale 2` | `reconnect` |
|---|---|---|---|
| **A save: median; p99** | **35; 109** | **106; 877** | **150; 9,306** |
| Storing blocks, at the gateways | 23, 64, 128 | 64, 181, 256 | 45, 362, 1,024 |
| … of which a storage node's batch | 16, 32, 128 | 16, 64, 256 | 8, 32, 256 |
| The commit, at the gateways | 16, 23, 45 | 45, 91, 256 | 23, 128, 512 |
| … of which a shard's batch | 16, 32, 64 | 32, 64, 128 | 16, 32, 128 |
| Server CPU per save: gateway, metadata, storage | 0.96, 0.39, 0.34 | 0.64, 0.32, 0.25 | 1.22, 0.44, 0.37 |
| The devices' CPU per save | 0.77 | 0.42 | 0.89 |
| Cores busy; withheld by the host, % | 63 to 75; 0 to 12 | 79 to 92; 0 to 3 | 78 to 94 in the storm; 1 to 11 |
| System calls' share of the profile: gateway, metadata, storage, % | 32, 16, 41 | | |
| Failed requests | 0 | 0 | 2,441 |

7b4767fc ran `peak` between these runs with 36 and 102 ms, and 1.74 ms of CPU time per save against 1.69. So the bug fixes have no cost that one pair of runs can show.

**The limit** is 0.49 ms of server CPU time per save ([save-roofline.md](save-roofline.md)), and on loopback without a disk about 1 ms of latency.

- At 9,000 saves/s the machine has idle cores, and a save mostly waits for batches, which trade latency for CPU time. The last saves wait for a storage node's batch.
- At 18,000 saves/s the machine is busy, so each role needs less to do. The p99 of single seconds ranged from 202 to 1,556 ms, and not only at the start.
- In the reconnection the machine is busy with handshakes and subscriptions, and acknowledgements fell to between 300 and 1,700 a second for 6 s. The last saves are those of the devices that were admitted last.

## The question for separate machines

How do `peak-memberships` and the chosen design for small saves run on 400 storage nodes, beside 7b4767fc?
One machine cannot tell: its devices take a third of the cores, and 400 storage nodes with 16 gateways and 15 metadata nodes do not fit beside them. The smallest cluster that answers it is the layout of [where-the-time-goes.md](where-the-time-goes.md#method).

## 400 storage nodes

One allocation ran 5e485b41 and 7b4767fc, each with its own `tessera-bench`. [Performance](../docs/operators/performance.md#separate-machines) has the method and the three pairs of `peak`; the first column here is the second of them. Each column is one run.
Three times are the median, the 90th and the 99th percentile in ms, as upper bounds of buckets.

| | 9,000/s | `peak-memberships` | 18,000/s | 27,000/s | 9,000/s, intake | 27,000/s, intake |
|---|---|---|---|---|---|---|
| **A save: median; p99** | **39; 196** | **35; 140** | **55; 208** | **89; 442** | **41; 162** | **126; 2,114** |
| Storing blocks | 23, 64, 128 | 16, 64, 128 | 32, 91, 181 | 45, 181, 362 | 23, 64, 128 | 91, 362, 724 |
| … of which a node's batch | 4, 16, 64 | 4, 16, 64 | 4, 16, 64 | 8, 32, 128 | 4, 16, 64 | 8, 32, 256 |
| The commit | 16, 23, 45 | 16, 23, 45 | 23, 32, 64 | 32, 64, 128 | 16, 32, 64 | 23, 45, 91 |
| CPU per save: gateway, metadata, storage | 1.19, 1.04, 1.96 | 1.35, 1.15, 1.95 | 0.81, 0.65, 1.18 | 0.66, 0.49, 1.00 | 1.18, 1.03, 1.39 | 0.68, 0.47, 1.18 |
| The median storage machine: idle; waiting for its disk, % | 33; 12 | 35; 12 | 37; 6 | 22; 7 | 54; 6 | 16; 7 |
| Steal of storage machines: median; highest, % | 13; 33 | 9; 48 | 5; 51 | 10; 32 | 11; 38 | 8; 55 |

Earlier allocations of these machines had a [limit](where-the-time-goes.md#the-table-before-any-change) of 10 to 20 ms for the median. The round trips were not measured again.

- **Memberships meet their target.** No second was outside the SLO after the loss of the storage machine or the gateway, and one was after the pause of the metadata node, with a p99 of 700 ms. On 7b4767fc the whole run had a p99 of 247 ms, and the two seconds after the loss of the gateway 1,434 and 868 ms, against 227 and 148. Creating the memberships took one worker 189 s there, and now 65 s. The paused node was a fixed one, not the one that led the most groups. On one machine the same workload misses it, where the devices' handshakes compete with the servers.
- **Commit windows are the default.** They start above 15,000 saves/s. At 27,000, a save took 0.85 fsyncs and 1.00 ms of storage CPU time, against 1.26 and 1.28 on 7b4767fc. The pair includes every other change, so it does not show their own gain.
- **Intake nodes stay off.** At 9,000 saves/s they meet the target for fsyncs, and save 0.7 ms. At 27,000 they cost more CPU time than they save, and after the loss of the machine the p99 stayed above 1 s for 21 s. An independent test found no violation with them in 35 minutes, but did not try power loss, sites or repository restores. The first 30 s of their runs precede the steady write-back, so their CPU figures may be too low.
- **What stands in the way of 100 ms and 2.5 ms.** At 9,000 saves/s, gateways and metadata nodes alone use 2.2 ms, and a third to a half of the cores are idle. The last saves wait for blocks, and some machines of each role lose a third to over half of their time to their hosts. The cost falls with the load, to 2.2 ms in all at 27,000 saves/s.

## What it cost media

18956c17 and 7b4767fc ran `scripts/measure-media --large-mib 768 ranges concurrent sync-handover` alternately, on eight cores of a quiet machine. The first run of 7b4767fc was also the machine's first, and is slow throughout.

| | 18956c17 | 7b4767fc |
|---|---|---|
| Eight clients put, s | 2.55, 2.32, 2.47 | 3.56, 2.17, 2.20 |
| … the clients' CPU time, as the script prints it | 3.99, 3.82, 3.95 | 3.33, 2.99, 3.04 |
| Eight clients get, s | 1.10, 1.05, 1.05 | 1.65, 0.97, 0.99 |
| From one synced directory to another, s | 2.19, 2.20, 2.36 | 2.04, 2.22, 2.21 |
| A range of 64 KiB, ms | 1.70, 1.67, 1.75 | 2.93, 1.44, 1.60 |
| A range of 1 MiB, ms | 4.5, 5.2, 5.1 | 14.6, 4.5, 5.4 |
| A range of 1 MiB through a link, ms | 6.4, 7.9, 7.8 | 12.6, 6.0, 6.6 |

**The medians of the put and of the link's range are 12% and 18% worse,** and the put costs its clients 30% more CPU time. These runs do not separate the bug fixes from the speed work, and the causes are unknown. The drive and the repair of 500,000 blocks were not measured.
