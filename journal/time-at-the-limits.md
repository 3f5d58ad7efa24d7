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
