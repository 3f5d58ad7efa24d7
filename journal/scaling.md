# Scaling to 400 storage nodes on 100 machines

## Problem

Everything had been tuned with 10 storage nodes, 5 metadata nodes and a few gateways on one machine, where a dead process answers with a TCP reset.
The customer has 400 storage nodes, 20 metadata nodes and racks that go silent. [first-release-scaling.md](first-release-scaling.md) has the hardware,
the method and the final figures. "X+" below means commit X plus the changes described up to that point, before they were rebased.

## First runs

One run each, with the rate raised every 10 s. Cells are the median of the per-second save p99 in ms, for the two halves of a step.

| Saves/s per quarter | 2,250 | 4,500 | 5,625 | 6,750 | 9,000 | 13,500 | 18,000 |
|---|---|---|---|---|---|---|---|
| Quarter, 9d33f88 | 72, 79 | 152, 94 | | 230, 188 | 258, 344 | 1,106, 1,827 | 8,847, 7,143 |
| Full, 25689d7 | 144, 164 | 197, 203 | 387, 397 | 469, 864 | | | |

Both ramps ended in overload, and there the checker reported late deliveries (P7): 1,456 up to 7.6 s, and 37,297 up to 9.5 s. At full size all of them were
in the namespace with 2,000 devices, whose single load machine had to receive 1.2 million entries per second. The other groups stayed under 0.8 s.

The same load per machine was twice as slow at full size. The causes follow.

## Feeds: gateways times Raft entries

With 24 gateways and 64 shards a Raft entry held two commits, and each entry woke 24 goroutines that each wrote to a socket. Socket writes were 18% of
a metadata node's CPU, and the tunnel roughly doubles the cost of each packet. Now a feed that has sent entries sleeps until the next multiple of
`metadata.feed_interval`, so that all of a node's feeds to one gateway share a write (40368c4).

One run at 18,000 saves/s on 4643ae5+, with the setting switched every 10 s:

| Interval | Save p50, ms | Median per-second p99, ms | Gateway machine CPU, % |
|---|---|---|---|
| 0 | 53, 52, 48 | 212, 173, 172 | 61, 59, 60 |
| 20 ms | 42, 41, 38 | 167, 138, 123 | 56, 56, 56 |

The cost is about 10 ms in the median visibility of a small namespace. I expected metadata CPU to fall, and it did not measurably.
Filtering each feed by the gateway's namespaces was not built. It would remove the remaining quadratic term in bytes, at the cost of subscription state that must survive failover.

## A rack goes silent: P7 was broken

One of five domains, with 80 storage nodes, 4 metadata nodes and 4 gateways, was cut off from all other machines at 9,000 saves/s. One run per row.

| Version | Latest delivery | P7 violations | Failed saves |
|---|--:|--:|--:|
| 25689d7 | 15.5 s | 48,237 | 462 |
| 9e636a4+, with change 1; a rebalance was running | 9.2 s | 613 | 1 |
| e6fc9ca, with changes 1 to 3 | 2.5 s | 0 | 0 |

1. The SDK probed one gateway at a time for 1.5 s, and some strides through the list visit exactly the gateways of one rack. It now starts the next probe after 200 ms without a
   TCP connection. A gateway that accepts the connection still gets its full timeout, so a slow cluster receives no additional handshakes.
2. A watch that had been refused by one gateway waited up to 6 s for the next. It now starts that search after 400 ms without a TCP connection (85f8a84).
3. The refusals came from healthy gateways. A feed tried the 20 metadata nodes in turn, 750 ms for each silent one, and missed its 3 s limit. It now asks all of them at once for the leader (f39cbc2).

I thought that change 1 would be enough. Changes 2 and 3 were measured together; the refusals that change 3 addresses fell from 4,030 to 0.
None of this shows with five metadata nodes and two gateways. `TestWatchProbesUnreachableGatewaysConcurrently` and `TestFeedFindsNewLeaderDespiteUnreachableNodes` cover it.

## Table distribution

When the rack was marked down, about 3,300 partitions changed, and the leader encoded them separately for each of 356 nodes. Writes wait for that map.
It now compresses a large delta once per version (190cbe2). Acknowledgements in those 2 s, of 9,000/s offered: 6,631/s before; 8,162/s and at least 8,432/s after. One run each.
A dip remains. I suspect TLS handshakes to the new standbys, but did not profile it.

A rebalance made 26 map versions per second, nearly all from reconciliation reports. They are now committed once per 250 ms tick (942a7bd).
The return of a rack took 103 versions before and 28 after. I did not measure a latency gain from this change alone.

## fsck

It used 16 workers at any size, and had not finished 248 GB after 92 s, when I stopped it. With one worker per storage node, up to 256, in the same memory, it took 14.4 s (927e5f6).
Much of the data was in the page cache, and the first attempt added to that. Garbage collection still has 8 workers: a cycle over 747,000 blocks with compaction took 25 s under load.

## Large transfers

An upload stopped after every 64 MiB for its slowest block and two round trips. Three checkpoints now overlap. Seconds to upload, with the three devices running at the same time:

| Link | Before | Overlapped | Overlapped, 5 requests instead of 12 |
|---|--:|--:|--:|
| 512 MiB, no added delay | 10.8 | 8.1, 6.1 | 9.5 |
| 512 MiB, 1 Gbit/s, 40 ms | 14.0 | 8.0, 6.8 | 12.6 |
| 64 MiB, 100 Mbit/s, 40 ms | 7.3 | 6.7, 9.9 | 7.0 |

Twelve BBR connections retransmitted 22% of their bytes at the rate limiter, so I guessed that fewer would be faster. They were slower on the fast links.

## Not fixed in the first series

- **A rebalance saturates new machines.** The scheduler observes disk latency, but four new machines ran out of network and CPU first, at about 170 MB/s each.
  The per-second p99 rose from 100 ms to 290 to 590 ms for as long as it lasted. A delay signal from the network would be the remedy; for now the operator sets `repair.max_rate`.
  At 8 MiB the p99 was 80 to 160 ms per second once the nodes had joined.
- **P7 after a total power loss.** At quarter size on 88405a9+ the last streams returned 6.5 s after the restart, with 48 deliveries of 5.0 to 5.4 s.
  Priority for watch handshakes (6390dcd) was not enough. On 43e8713 gateways served 6.6 s after the restart, the last leader was elected after 10.5 s, and the slowest
  devices needed 9 s more. My unconfirmed guess: their connect timeout had doubled to 12 s while the gateways had bound their ports but accepted no connection.
- **One namespace has one load worker**, which bounds what `peak` can measure on these machines. I expected four such namespaces at a quarter of the rate each
  to pass at 22,500 saves/s, but the p99 was 346 ms. The busiest machines were at 72 to 76% CPU, and I did not find which role sets that limit.

## What scaled without a change

Leaders were 3 or 4 per metadata node. Connections per storage process grew from about 220 to 360 for four times the nodes.
Storage machines were 50% busy at 4,500 saves/s per quarter, at both the quarter and the full size.

## Results of the first series

| Saves/s | Save p50, ms | Save p99, ms | Worst second's p99, ms | Visible p99, ms | Visible maximum, ms | Failed saves | Violations |
|--:|---|---|---|---|---|--:|--:|
| 9,000 | 33, 32, 31 | 82, 80, 94 | 135, 121, 152 | 222, 220, 216 | 436, 303, 365 | 0 | 0 |
| 18,000 | 45, 46, 47 | 160, 162, 158 | 297, 297, 274 | 259, 279, 245 | 537, 1,720, 1,327 | 0 | 0 |

These are three alternating runs of each rate on commit 26c194c, each on a new cluster. About 99% of saves were acknowledged, and the rest were conflicts or abandoned uploads.
Each run read back about 180,000 revisions. The destroyed machine held only 0.2 to 0.3 GB, which was repaired 1.2 to 2.1 s after `out`.
With the current defaults (43e8713) and 2.8 GB on the destroyed machine, one run at 18,000 saves/s had a save p99 of 223 ms, a visible p99 of 305 ms, no failed save and no violation. Its repair took 8 s.

### Highest rate within the SLO

Runs of 20 s without faults. Each figure is the save p99 in ms of one run; the smaller sizes ran as several clusters at once. Bold runs missed the SLO.

| Saves/s per quarter | 5,062 | 5,625 | 6,300 | 6,750 | 7,875 | 9,000 | Highest rate | Of linear |
|---|---|---|---|---|---|---|--:|--:|
| Quarter, 4643ae5+ | | 87, 100, 137 | | 100, 125, 139 | 200, 203, 228 | 216, **266**, **410** \* | 7,875 | |
| Half, e6fc9ca | | 131, 140 | | 206, 218 | **268**, **283** | | 13,500 | 86% |
| Full, e6fc9ca | 193 | **385** | **823** | | | | 20,250 | 64% |

\* With 9 of the 10 storage machines, so 7,875 may be too low. On 43e8713 a complete quarter met the SLO at 9,000 and 10,125 saves/s
(p99 165 and 226 ms, one run each; no higher rate was tried). Against 10,125, the older figures for half and full size are 67% and 50% of linear.

At full size the first limit is the load machine that holds the namespace with 2,000 devices: at 22,500 saves/s it must receive a million entries per second.
In the two failed runs that namespace, and no other, had deliveries later than 5 s: 3,511 and 525,204 **P7 violations**. The other groups had a p99 of 240 and 326 ms.
The servers are near their limit too. With that namespace's saves divided among four namespaces, 22,500 saves/s had no violation but a p99 of 346 ms.

### Repair

The processes of one storage machine are killed at 2,250 saves/s per quarter. The time runs from `out` until every partition is healthy.

| Size | Data lost | Time, s | Rate, MB/s | Save p99, ms |
|---|--:|---|---|---|
| Quarter, 4643ae5+ | 1.95 GB | 6.8, 6.9, 7.6 | 260 to 290 | 94, 97, 118 |
| Half, e6fc9ca | 1.94 GB | 5.2, 5.9 | 330 to 370 | 100, 111 |
| Full, e6fc9ca | 2.37 GB | 5.4 | 440 | 87 |

Repair gets faster with size, but far less than linearly on so little data. Each disk starts at `repair.min_rate` and raises its rate gradually.

### Faults at full size

One run each, at 9,000 saves/s. 20 to 30% of the revisions were read back.

| Fault | Commit | Worst second's save p99, ms | Latest delivery, s | Failed saves | Violations |
|---|---|--:|--:|--:|--:|
| A gateway is killed | 25689d7 | 241 | 0.7 | 0 | 0 |
| The control leader, which also leads shards, loses power | 25689d7 | 635 | 1.1 | 0 | 0 |
| A domain is cut off from all machines for 15 s | e6fc9ca | 2,056 | 2.5 | 0 | 0 |
| A domain cannot send to the other servers for 10 s | e6fc9ca | 750 | 1.0 | 0 | 0 |
| A domain cannot receive from them for 10 s | e6fc9ca | 963 | 0.5 | 0 | 0 |
| Server clocks jump by -2 days to +1 year and back, during a GC cycle with no grace period | e6fc9ca | 160 | 0.5 | 0 | 0 |
| One of 39 storage machines is destroyed, and a second 1 s into its repair; 3.5 GB each | 43e8713 | 283 | 0.6 | 0 | 0 |
| 40 nodes join 380, with the default `repair.max_rate` | 9e636a4+ | 918 | 0.4 | 0 | 0 |
| 40 nodes join 360, with `repair.max_rate=8MiB` | 43e8713 | 602 | 0.4 | 0 | 0 |
| All 60,000 devices reconnect at once (`reconnect.json`) | 43e8713 | 4,653 | 2.3 | 0 | 0 |

- After two destroyed machines, every partition was healthy 17 s after the first `out`. The run's save p99 was 156 ms.
- An unlimited rebalance saturated the new machines and held the p99 at 290 to 590 ms. With the limit it took 48 s, and the run's p99 was 162 ms.
- The reconnection misses the SLO: the save p99 was 1,393 ms, and 352 ms for the devices that stayed connected.

### Power loss of every server

At 9,000 saves/s, all server processes were frozen at one instant, every machine lost its unsynced writes, and the processes started again 6 s later.
**No acknowledged commit was lost, but P7 does not hold during the recovery.**

| Commit | Stored | Saves resume after the start | Last late delivery after that | Failed saves | Revisions read back | P1 to P6 violations | P7 violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| e6fc9ca | 36 GB | 5 s | 3 s | 40,770 | all 433,124 | 0 | 9,782 |
| 43e8713 | 168 GB | 10.5 s | 9 s | 92,768 | all 378,101 | 0 | 133,346 |

P7 was timed from the start of the processes (`--outage 10s,16s`), so the counts include the time without a quorum. The second run exceeds 5 s even without it.
`tessera fsck` found no damage after that run. In the first, 30 additional storage nodes joined at the restart by mistake.

### Stored data

One cluster stored **248 GB** in 2,346,130 blocks, copies included, and lost two machines on the way. Most of it came from `render.json --scale 6`,
at 640 MiB/s of new content with a small-save p99 of 175 ms (25689d7). After every process was killed, the cluster was healthy in 6 s.
`tessera fsck` then verified every copy in 14 s and found no damage (9e636a4+).

| Deviation from the mean | Lowest | Highest |
|---|--:|--:|
| Blocks per node | -2.9% | +3.4% |
| Bytes per machine | -4.3% | +4.3% |
| Bytes per node | -16% | +23% |

Bytes per node miss the 10% target here, because most of a node's 650 MB is about 100 large blocks. That deviation falls with the square root of the block count.

| Link | File | `tessera put` | `tessera get` | One plain TCP download |
|---|--:|---|---|---|
| 100 Mbit/s | 64 MiB | 80, 54 Mbit/s | 87, 86 Mbit/s | 95, 94 Mbit/s |
| 1 Gbit/s | 512 MiB | 632, 539 Mbit/s | 576, 485 Mbit/s | 422, 403 Mbit/s |

The rates include process start, hashing and the commit (client e6fc9ca, servers 4643ae5+). Transfers do not fill the 1 Gbit/s link.

## Second series: power loss

The SDK's reconnection had been [redesigned](reconnection.md), and a quarter now recovered in 2.1 to 3.5 s (three runs). The full size still failed.
One run per row, on builds from before a rebase. Times and violations count from the start of the processes.

| Version | Gateways serve | Last device catches up | P7 violations |
|---|---|--:|--:|
| 2daa8ef with 50d34de | 1.6 to 2.2 s | about 8 s | 21,093 |
| With change 1; processes killed instead of a power loss, and 12 s down instead of 17 s | 1.3 to 1.8 s | 6.3 s | 53 |
| With 1 and 2, which held a request for 2 s; one of 31 workers was stopped before it reported | 3.6 to 4.0 s | 7.1 s | 26,822 |
| With 1 to 4 (4dac193) | 2.1 to 2.4 s | 3.3 s | 0 |

Goroutine dumps of one gateway found the causes. CPU profiles showed only TLS handshakes.

1. A watch started another attempt whenever its latest one had no TCP connection after 250 ms, even if an earlier one had connected. On a congested network that
   can reach all 24 gateways; a quarter has only 6. Now any connected attempt counts (7ef3fdf).
2. A starting gateway had bound its port but did not accept, so its CPUs idled while about 4,000 connections filled the backlog. Now it makes handshakes during the
   election, holds a request for 800 ms and then answers 503 (b02a244, 45ccff7). In the third row the control group also changed its leader during the start.
3. A gateway with 2,500 devices still held 5,368 requests without a body, because attempts that connected together all made handshakes. Now they take turns (f339cee), and it held 2,483.
4. 2.3 s after it began to serve, a gateway had 3,522 requests waiting for its account cache. It had served as soon as it had the map. The 100,000 records followed in
   13 pages, which all 24 gateways read from the leader, by heartbeat and by refresh. Now it reads them once, from a random voter, before it serves (4dac193).

I expected changes 1 and 2 to be enough. Changes 3 and 4 were measured together, and change 2 has no measured gain of its own.
Afterwards the busiest writers still timed out for 10 s, which is how long a 429 stopped their pools from growing. 35ab2f7 shortens that; the power loss was not repeated on it.

## Second series: linearity

The highest rate at full size rose from 20,250 to 31,500 saves/s, but a quarter gained too, so the ratio is unchanged. One run per row.

| Saves/s | Version | Save p99, ms | Finding |
|--:|---|--:|---|
| 27,000 | 2daa8ef | 189 | A metadata machine is 51% busy and sends 6,900 packets/s to 19 Raft peers and the gateways |
| 27,000 | with 50d34de | 187 | Groups share voter sets, so a node has 4 peers: 44% and 5,000 packets/s. Metadata was not the limit |
| 33,750 | the same | 4,686 | **295,047 P7 violations.** The load machine of the largest namespace had 26% steal time and round trips of 70 to 280 ms. Servers were at most 66% busy on average |
| 36,000 | with `--split-watchers` (3c35fb4) | 4,031 | No violation. Only `projects` was slow (`home`: 336 ms): the generator allowed its four busiest writers 32 requests each |
| 33,750 | with a limit that follows the rate (6f4f82d) | 307 | |
| 31,500; 36,000 | 4dac193 | 255; 2,736 | The first seconds are worst, while the pools of those writers grow. 22a1b9a and 35ab2f7 speed that up |
| 36,000 | 4dac193, `metadata.batch_interval=20ms`, `metadata.feed_interval=60ms` | 320 | Metadata machines fall from 48% to 39% busy, but gateways only from 68% to 66%. Not adopted |

Smaller sizes, as saves/s: p99 in ms. None had a violation.

- Quarter, 2daa8ef: 9,000: 163. With 50d34de: 10,125: 139; 11,250: 167; 12,375: 430; 13,500: 510. With 3c35fb4: 18,000: 4,555, and 17,270 acknowledged per second.
- Quarter, 4dac193: 11,250: 162, 224, 231; 12,375: 197, 211, 212; 13,500: 1,147; 14,625: 261. Four of these lost 2 to 4 s of their warm-up.
- Half, 4dac193: 20,250: 232; 22,500: 231.

What remains is packets, each of which costs tunnel CPU here. At 31,500 saves/s a gateway sends 17,200 per second for 1,310 saves; at a quarter, 15,300 for 2,060.
I had expected feeds and metadata rounds to be the difference, but the last row removed only 2% of a gateway's packets, so I did not build feed filters.
Heartbeats are a fixed 3,300 per second. I did not attribute the rest. The slowest of 40 machines is also slower than the slowest of 10, and the busiest
namespace grows with the total rate while it keeps four writers.

## Second series: other runs

- Adding 40 nodes was also run before change 2 above: the worst second's p99 was 610 ms, the next three were 249 to 307 ms, and the rebalance took 15 s.
- The runs that add nodes, destroy two machines or time repair first store data with `render.json` at 550 to 730 MiB/s (full size) beside `peak`. During those seconds, which precede
  the fault, the p99 of `peak` was up to 470 ms, and 1,663 ms in one quarter. Filling 251 GB at 884 MiB/s had a save p99 of 262 ms.
- Two runs have no report, because my schedule stopped a worker during its read-back: a quarter at 20,000 saves/s (2daa8ef), and a destroyed machine at 9,000 saves/s
  (8f44a3b; that load machine had 55% steal time). The other workers reported no violation. The same schedule cut the fsck of 251 GB short.
- Two run lists were abandoned during setup, and one set of transfers named a missing namespace, because of errors in my scripts. The last download was stopped before it ended.
  In the first power loss of a quarter, workers with 4,800 devices ran out of descriptors.
