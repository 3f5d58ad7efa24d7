# Where a save's time goes on 400 storage nodes

## Questions for separate machines

On one machine, `peak` has 10 storage nodes, 5 metadata nodes and a loopback network, and the devices compete with the servers for its cores. It cannot answer these.

1. 247be6d had a p99 of 319 ms at 9,000 saves/s on 400 storage nodes, with no machine above 60% busy. In which phase do saves wait, and for what?
2. Does the scheduler hold the SLO at 18,000 saves/s, and which role limits the rate?
3. Do gateways still send devices to each other without a fault (W4)?

The smallest cluster that answers them is the target's own: the cost per save grows with the numbers of gateways, shards and storage nodes.

## Method

25 machines run 16 storage nodes each, 15 are metadata nodes and 16 gateways, all with 4 cores. Ten machines with 8 cores run 20 workers of `peak`, with 60,000 devices and `--split-watchers 50ms`.
Every run starts an empty cluster with 64 shards, 4,096 partitions and five failure domains. The machines are virtual and share their hosts with others. Their traffic passes a tunnel that uses their own cores, and their processors differ by up to a factor of 2.

Each machine's `/proc/stat`, network and disk counters were read every second, and the servers' histograms every 10 s. Round trips are TCP connection times under load.
A p99 of devices is the median of the p99 of each second, unless a table says otherwise. **Steal** is time for which a virtual core was runnable and its host ran something else.
The hosts differed between allocations, so only runs on the same allocation compare. On the first, a fifth of the machines had 40 to 65% steal.

## The table, before any change

The code is 37af2ca3 with the phase histograms. Each column is one run. Times are in ms. Three values are the p99 at the median machine, at the 90th percentile of machines, and at the slowest one.

| | 9,000/s, quieter hosts | 18,000/s, quieter hosts | 9,000/s, crowded hosts |
|---|---|---|---|
| **A save: median; p99** | **21; 101** | **34; 178** | **46; 608** |
| The limit for the median | 10 | 11 | 18 |
| One round trip from a device: median; p99 | 2.7; 43 | 2.9; 45 | 4.3; 154 |
| Storing blocks, at the gateways: median; p99 | 8.8; 72 | 14; 128 | 20; 357 |
| … by gateway | 70, 81, 89 | 121, 145, 230 | 245, 734, 981 |
| … of which a disk's queue and fsync: median; p99 | 0.8; 10 | 1.0; 17 | 1.2; 56 |
| … by storage machine | 4, 16, 98 | 8, 43, 63 | 14, 126, 817 |
| The commit, at the gateways: median; p99 | 7.0; 29 | 13; 65 | 12; 142 |
| … by gateway | 26, 40, 44 | 44, 59, 147 | 53, 295, 601 |
| … of which the Raft round: median; p99 | 3.5; 15 | 7.7; 31 | 6.0; 28 |
| … by metadata machine | 11, 19, 29 | 32, 32, 38 | 21, 44, 47 |
| Steal of the slowest gateway; of the median one | 28%; 6% | 39%; 6% | 62%; 5% |
| Steal of the slowest storage machine; of the median one | 34%; 5% | 13%; 3% | 65%; 12% |
| Server CPU per save: gateway, storage, metadata | 1.55, 2.19, 1.72 | 0.91, 1.81, 0.84 | 1.65, 2.88, 1.81 |
| Failed requests | 0 | 0 | 34 |

**The limit** is four median round trips and two fsyncs, as measured in that run: device to gateway, gateway to storage, gateway to leader, and leader to follower.
The probe from gateways to storage also stands for the one to the leader. No p99 can be below that of the device's own round trip, which includes the steal of the load machines.

These are the shares of the cores' time on the 90% of machines that were least busy, in percent, on the quieter hosts at 9,000 and 18,000 saves/s.

| Role | Tessera, with its system calls | Sending: the tunnel | Other kernel work | Waiting for the disk | Steal | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 22, 26 | 11, 12 | 12, 15 | 0, 0 | 7, 6 | 48, 41 |
| Storage | 19, 31 | 8, 11 | 10, 17 | 4, 5 | 6, 3 | 54, 32 |
| Metadata | 26, 25 | 9, 7 | 10, 7 | 4, 2 | 5, 4 | 46, 55 |

## What it shows

- **It is the tail, and the last machines are last because their hosts starve them.** They had no more work than the others. A slow gateway delays every save of its devices, and a slow storage machine every chain that it is in.
- **The chain hid the slow node.** A small block passed three nodes in turn. The first hedge round only found out which one was slow, and the second used a standby.
- **A starved gateway kept its devices.** Its delay stayed under the 250 ms that would move them, while its admission deferred their saves for seconds. On the crowded hosts, 18,000 saves/s failed 3,978 requests in 30 s.
  247be6d on the same machines had a p99 of 349 ms at 9,000 saves/s, which is better, and failed 24,739 requests at 18,000.
- **Metadata nodes did not batch.** Each led 600 commits a second, below the rate at which rounds start, so 9,000 commits made 7,600 Raft entries.
- Gateways did not cascade in any run (W4). Only starved ones sent all their devices away.

## Changes

One run each, in this order, on the quieter hosts. The second row ran last.

| Version | p99 at 9,000/s | At 18,000/s | Blocks' p99 | CPU per save at 9,000/s | Median |
|---|--:|--:|---|--:|--:|
| [Diversion](diversion.md), parallel writes up to 64 KiB, and reads that avoid a slow member | 82 | 149 | 45; 78 | 5.55 | 18 |
| None of them | 101 | 178 | 72; 128 | 5.46 | 21 |
| With those three, rounds of 8 ms from 390 commits/s (chosen) | 78 | 147 | 49; 87 | 4.98 | 24 |
| With those three, rounds of 16 ms from 400 commits/s | 100 | 153 | 59; 94 | 4.64 | 31 |

Parallel writes ran alone on the crowded hosts. The median gateway's p99 for blocks fell from 245 to 96 ms, and the storage machines' tunnel time by a sixth.
That run was still the worst of all, with a p99 of 9 s, because two starved gateways held busy writers. The order of reads has no run of its own.

**Rejected: extending segments with zeros,** so that an fsync writes no metadata. A loop of 10 kB appends took 0.20 against 0.34 to 0.41 ms, and I expected a fifth of the storage machines' time.
At a node's real rate, one write in 5 ms, it took 1.0 to 1.6 against 1.0 to 1.8 ms, with nearly as many context switches. This ext4 has no journal and writes the inode anyway. A journaling filesystem was not tried.

## At the limits

One run each with the chosen version, on the quieter hosts. None broke a promise.

| Load | Outcome | What limits it |
|---|---|---|
| 27,000 saves/s | p99 506 ms, no failure | Storage machines are 83% busy. Blocks take 51 ms at the median and commits 22 |
| 36,000 offered for 20 s | 33,700 acknowledged per second, 5,282 failures, and the SLO 7 s after the load fell | The same. 99% of the failures are in the group with the busiest writers |
| All 60,000 devices reconnect after 2 s | No failure, 6 s outside the SLO, and a p99 of 1.2 s for devices that stayed connected. 247be6d: none, 5 s and 0.5 s. This run had the old rounds | The backlog arrives at 22,000 saves/s. No controller sees the run queues of storage machines, so it delays everyone (T190) |
| Two of five domains are killed at 9,000 saves/s | No failure, the latest delivery after 3.1 s, and 19 s outside the SLO | See below |

**Toward 27,000 saves/s.** At that rate a fifth of the writes are hedged and a third go to a standby, whose handoff then takes 13% of the storage nodes' time. Three cumulative changes ran once each, on a third allocation with up to 65% steal.
None came near the SLO, and the hosts varied more than the versions, so none was kept. The machines spend 1.5 ms and three fsyncs on a save that no other save shares, and only fewer requests per save would change that.

| Version | Blocks: median; p99, ms | Storage CPU per save, ms | Storage machines busy | Save p99, ms |
|---|---|--:|--:|--:|
| As chosen | 43; 318 | 1.58 | 82% | 905 |
| A node waits up to 12 ms for a batch from 150 writes a second | 33; 216 | 1.54 | 76% | 2,441 |
| And the hedge delay may reach 40 times the lower quartile | 51; 329 | 1.53 | 81% | 1,028 |
| And handoffs wait for 40 s | 38; 237 | 1.39 | 74% | 1,130 |

The p99 of devices far exceeds that of the phases, although gateways deferred under 40 requests a second. The slow saves are in the group with the busiest writers, which make 1% of the saves each.
I first suspected the deferrals. More likely those writers reach the generator's limit on their concurrent requests, which assumes the SLO.

**After the mass failure,** acknowledgements fell to 2,700 a second for 2 s. The control leader was then sending 440 MB of maps, as fast as its link allows, and writes wait for the new partition versions.
Every node receives all partitions. On one machine, such a change was 104 kB for each node, most nodes fetched it twice, and the reconciliation reports added 135 kB.
For the next 15 s the storage machines were saturated: the repair planner's scans took 15% of their time, handshakes 10% and heartbeats with their maps 8%. The planner now skips unchanged partitions.

**On one machine,** `reconnect` at full size ran six times on a host that withheld 3 to 6 of 32 cores. Every run broke P7, with deliveries of up to 10 s, and failed 9,632 to 72,370 requests.
Three of those runs had shorter target delays for handshakes and retries (20 and 25 ms), which changed nothing measurable.

## After the changes

Two questions remain for separate machines. Does the chosen version meet the target's first row, with its lost machine?
Do three sites carry 18,000 saves/s through splits and the loss of a site, when one machine could carry only a quarter of that?

17060f6e ran once for each, on a fourth allocation that was as crowded as the first. **Both runs missed their targets.** The lost machine's processes were killed at second 10, and the site was cut off from everything at second 40.

| | 9,000/s for 110 s: seconds 30 to 110 | 18,000/s on three sites 10 ms apart: before the loss | From 20 s after it |
|---|---|---|---|
| **A save: median; p99** | **40; 174** | **117; 7,225** | **115; 4,784** |
| The limit for the median | 20 | 48 | 43 |
| One round trip from a device: median; p99 | 5.0; 62 | 7.0; 345 | 6.7; 90 |
| Storing blocks: median; p99 | 16; 132 | 44; 369 | 44; 342 |
| … by gateway | 140, 205, 236 | 361, 489, 561 | 313, 435, 718 |
| … a disk's p99, by storage machine | 30, 237, 434 | 57, 354, 968 | 22, 81, 486 |
| The commit: median; p99 | 14; 59 | 35; 130 | 43; 203 |
| … by gateway | 62, 83, 97 | 133, 161, 221 | 195, 223, 311 |
| Storage machines: median busy; highest steal | 58%; 68% | 77%; 65% | 74%; 65% |
| Server CPU per save: gateway, storage, metadata | 1.45, 2.75, 1.42 | 0.96, 2.15, 0.84 | 0.88, 1.58, 0.65 |

At 9,000 saves/s, the least busy 90% of the storage machines spent 24% of their time in Tessera, 7% in the tunnel, 8% in other kernel work, 5% waiting for the disk and 14% in steal. The slowest one had 68% steal.
Over the whole run the p99 was 319 ms, because the first 20 s were slow, also before the fault. No request failed, and no promise was broken.

The run with sites acknowledged 17,596 of 17,999 saves a second, and failed 4,369 requests, 3,505 of them before the loss. Saves never stopped: the worst second, that of the loss, had 10,900. The balancer made two splits, with `balancer.max_shard_size=4MiB`.
**It broke P7 2,327 times, with deliveries of up to 6.8 s.** All were on the two load machines that had 62 and 74% steal in the first 15 s, when the first of them occurred. Those machines' round trips reached 0.8 s, so the run does not show whether the servers were at fault.
The two splits ended 19,725 subscriptions, far more than the devices of the moved namespaces. That is not explained.

On one quiet machine, three alternating runs of `peak --duration 13s` had a p99 of 59, 57 and 58 ms on cba7bf8f, against 89, 64 and 62 ms on 37af2ca3. The CPU time per save was 1.71, 1.64 and 1.66 ms, against 1.90, 1.71 and 1.67.
The host withheld some time in the first run of 37af2ca3. No request failed.

## What stands in the way

- **The p99 follows the slowest hosts.** A partition has five nodes and a write needs three. With a fifth of the machines starved, about 6% of partitions have no three fast ones. On the quieter hosts the median was within 2.4 times its limit.
- **CPU time is 5.0 ms per save, and the target 3.** A storage node gets 70 writes a second, so each has its own wake-ups, packets and fsync: 0.7 ms for a copy, of which half is system calls. The profile has no other large part.
  Sharing them needs small blocks to be grouped before placement, for example in the shard's log. That changes P1's three copies, garbage collection and reads, and was not tried.
- **A mass failure sends the whole table to every node,** through one leader's link.

## Questions for the final design

1. While 60,000 devices reconnect, which resource delays the saves of those that stayed connected (T190)? On one machine the devices' own handshakes take half of the cores, so it cannot tell.
2. Does the cluster hold 18,000 saves/s for 5 minutes over 100 million revisions, through renders, a split and the loss of a site? One machine's disk allows 9,800 saves/s.

## The final design

One allocation of the same machines ran everything below, and used 415 core-hours. Its steal varied from minute to minute, so only adjacent runs compare.

### Mass reconnection (T190)

I expected the backlog's load on the storage machines to delay the connected devices. The gateways' counters for each second showed something else: in the second of the storm, they asked 380 devices to move, and only 800 had stayed connected.
Diversion picks devices that make requests, and rebalancing picks channels older than 20 s. In a storm, both are exactly the devices that stayed. Each then waited behind 40,000 handshakes, and yielded as a new channel.

One run each of `reconnect`, in this order. The hosts became more crowded after the second.

| Version | Devices moved in the storm | p99 of connected devices, ms | Failed requests |
|---|--:|--:|--:|
| eda55bef | 380 | 1,278 | 0 |
| Retries are limited by the storage nodes' latency above its baseline, times 4 | 358 | 1,483 | 0 |
| No diversion in a storm | 245 | 1,835 | 0 |
| That, and the limit on retries times 8 (026281eb, rejected) | 313 | 2,589 | 0 |
| Neither diversion nor rebalancing in a storm (76bb25f0, chosen) | 2 | 655 | 0 |
| 247be6d | 91 | 5,014 | 5,006 |

Two more runs were void, because my script started the first before every node had its files. The limit on retries lengthened the backlog and did not lower the storage nodes' latency; its signal omits hedged writes, which are the slow ones.
The shorter target delays that changed nothing earlier are the commit "Let handshakes and retries give way at a shorter delay", which the next one reverts.

**The gain is not confirmed by alternating runs.** On one machine, where the devices' handshakes starve everything, three pairs gave 1.5, 0.5 and 2.8 s against 0.9, 2.1 and 1.3 s for 247be6d. T190 stays open.

### Where the time goes

81436c82, with the runs of [the earlier figures](earlier-figures.md#separate-machines-on-7b4767fc). Times are the median and the p99 in ms. Shares are percentages of the storage machines' cores.

| | 9,000/s, three runs | 18,000/s | 27,000/s | Three sites, 9,000/s |
|---|---|---|---|---|
| A save | 47, 41, 33; 254, 184, 148 | 59; 270 | 166; 4,981 | 86; 1,901 |
| Storing blocks | 13, 11, 10; 147, 98, 75 | 20; 167 | 57; 456 | 28; 420 |
| The commit | 17, 18, 14; 89, 90, 83 | 22; 112 | 36; 177 | 36; 308 |
| Tessera | 26, 22, 20 | 36 | 43 | 24 |
| The tunnel and other kernel work | 16, 14, 14 | 22 | 27 | 14 |
| Waiting for the disk | 5, 5, 5 | 5 | 4 | 4 |
| Steal | 13, 13, 10 | 12 | 12 | 16 |
| Idle | 40, 46, 51 | 25 | 15 | 42 |

The limits are unchanged: the tail follows the starved machines, and the storage machines' cost per small write caps the rate. The 1,150 late deliveries at 27,000 saves/s and the 705 after the site was cut off are not explained in detail. In the second case, the examples are devices that were leaving a gateway of the lost site.

### Two failed attempts at 100 million revisions

1. **18,000 saves/s for 300 s on three sites,** on 76bb25f0, with renders, a split and a site cut off from about second 157. My script ended the workers 45 s after the load, before they had written their results, so only the servers' counters remain.
   Before the loss, storage machines were 82% busy, and blocks took 87 ms on average. After it they took 200 to 1,100 ms, and gateways deferred 1,000 to 7,000 requests a second. That clearly misses the SLO.
   `repair.out_delay=5s` was a mistake here, because it let repair start under the load. A status call 50 s after the loss got no answer from the control group, whose third remaining voter had 40% steal.
2. **9,000 saves/s for 150 s,** on 81436c82. A storage machine was lost during the fill, the workers' setup took up to 170 s where I had allowed 90, and they began with a backlog of up to 77 s. 49,450 requests failed, and 134 deliveries took up to 6.1 s.
   With the site and that machine gone, the cluster acknowledged about 9,000 saves/s. Why the setup was slow is unknown.

The split took 15 s in the first attempt, 4 s in the second and 2.5 s on the empty cluster. Both fills read back all 30,720 sampled revisions.
