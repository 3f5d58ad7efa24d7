# The aged cluster on separate machines

The hardware and the results are in docs/operators/performance.md. This entry has the commits, the failed runs and the open questions.

## Runs

| Commit | What | Outcome |
|---|---|---|
| 596f63c | Empty `peak`, then `fill` | Stopped at 44.3 million revisions after 947 s. Two voters were behind in 12 of 17 groups, and metadata directories held 11 to 22 GB where the state was 10 GB. One disk of 24 GB then filled, probably with snapshots and the tables that they pinned |
| 596f63c | Aged `peak`, twice | The first run is invalid, because its workers started 8 s late. The second had a p99 of 196 ms |
| e25ada1 | Upgrade of that cluster, with the full node wiped | Metadata opened in 0.6 to 4.3 s. The empty node received 9.6 GB in about a minute |
| 314ec50 | Empty `peak`, then `fill` | 60.1 million revisions in 1,011 s, at 220 bytes each |
| a49ec10 | Aged `peak`, faults, a reboot, GC, a lost node, `fsck` | Empty: p50 18, p99 52 ms, 5.8 ms of CPU; aged: 19, 47 and 7.3. A metadata node was current 10 s after a 2-minute outage. `gc run --quick` took 86 s and `fsck --quick` 168 s. A lost node cost 25 s outside the SLO |

The empty and aged figures of 0.2.0 come from different commits, so their ratio of 1.27 in CPU is approximate. Nearly all of the difference is on the
metadata nodes (204 against 135 CPU seconds), which had restarted a minute earlier with cold caches. The later changes that cut the cost of applying a
revision (journal/namespace-apply-cost.md) were not run here.

## What the runs found

- **The upgrade moved most of the data.** Building the index took 42 to 64 s, during which a node failed its probes. The first four nodes to open
  were given every partition as a last-copy repair, and 811 of 1,024 partitions then moved. No test had a store that opened slowly. A node that reports
  that it is opening is no longer replaced (a4b0ec1); that fix was tested on one machine only. During the movement `peak` had a p99 of 211 ms.
- **Overload moved leadership.** Under `fill`, compaction stalls hit each node in turn, and two nodes were demoted 12 and 8 times in six minutes.
  560be72 and 304a2cb compare a stall with those of the other nodes. They were not rerun under `fill`.
- **Status raised a false `no_quorum`** for about 2 s when the gateway that served it could not reach one leader. Status now asks through the other nodes.
- **Ingest is bound by the metadata nodes.** At 37 million revisions, applying entries took 40 to 57% of their CPU time, point lookups that mostly miss
  took 26 to 42%, and compactions 20 to 34%.

## Half-failed machines at a49ec10

Each of these faults lasted 20 s, on the aged cluster under `peak --scale 0.2`. No save or download failed, and an alarm named the node within 9 s.

| One machine | Seconds outside the SLO (target: 3) |
|---|--:|
| A metadata node is cut off from the gateways | 2 |
| Its disk is capped at 30 operations/s | 0 |
| Its packets are delayed by 200 ms | 2 |
| Its link falls to 5 Mbit/s | 2 |
| A gateway is cut off from storage | **4** |
| A gateway's link falls to 10 Mbit/s | **5** |

## 100 million revisions

Each figure is one run on the same fourteen machines. `metadata.log_retention` was lowered to 1 GiB during the first fill, so that the state fitted the disks.

| Work | 85c5a01 | cc2da13 |
|---|---|---|
| Fill | 1,114 s. 140,000/s at first, about 105,000 at 10 to 25 million, 76,000 to 91,000 from 40 million on, with one dip to 64,000. No snapshot | |
| Empty: save p50; p99 | 16.6; 43.5 ms | 16.5; 48.9 ms |
| Median of each second's p99: empty; aged | 39.8; 37.9 ms | Not recorded; 43 ms |
| CPU per save, empty | 6.45 ms: metadata 3.0, storage 1.93, gateway 1.52 | Not recorded |
| CPU per save, aged | 8.05 to 8.41 ms, just after the fill | Metadata 2.99, gateway 1.64 |
| A node with 30 million blocks goes `out` | 39 s outside the SLO, p99 up to 848 ms | 1 s in 457, at 257 ms |

- **The lost node.** A profile showed every core of the storage machines listing windows of blocks in segment order (journal/repair-listing.md).
  The second repair did not finish: it was bound by `repair.max_block_rate`, and the load filled the disks first.
- **The aged CPU figure of 85c5a01** has 17% of compactions left over from the fill, and 10% of point lookups.
- **Ingest** at 41 million revisions: applying 42%, compaction 28%, flushes 7%. The first rate is that of a state within the cache, so no later rate is within 20% of it.
- **Overload still demoted leaders** at 85c5a01; 3ca886e addresses that.
- An empty metadata node received 14.2 GB in 170 s without load. All four concurrent snapshots came from one source, which spent half its cores on the scan.
- `cluster backup` wrote 11.5 GB in 269 s without load.

## Toward a billion

babec50 ran on 65 metadata machines with 2 cores, 400 storage nodes on 100 machines with 2 cores, and 16 gateways with 4.

| Fill | Revisions/s |
|---|--:|
| Plain: each 32-byte block is a packet of its own, to one of 400 nodes | 320,000 |
| `--hash-prefix-bits 11`, so that a commit's blocks share partitions: at first | 740,000 |
| At 150 million | 600,000 |
| At 350 million | 540,000 |
| At 560 to 650 million | about 400,000 |

At the end the metadata machines were 82% busy, 48% of it in compaction, with up to 101 sublevels in level 0 and no snapshot.
The machine that controlled the run was lost at 650 million revisions, before any `peak` run or read-back. The remaining machine time allowed only the smaller run below.

## 30 minutes at 18,000 saves/s

d802ee5, on the machines that the manual lists. Times count from the end of the warm-up. During the fill, `gateway.target_latency` was 5 s and `storage.min_hedge_delay` 2 s; both had their defaults for the load.

| Time, s | Event | Outcome |
|--:|---|---|
| 240 to 420 | A metadata node is away | My mistake: `repair.out_delay=5s` also replaces voters. It rejoined through 16 snapshots, 4.6 GB in 52 s |
| 600 | `gc run --quick --grace-period 5m` | 64 s over 111 million blocks. Nothing was trashed in this first epoch |
| 883 | A storage machine is destroyed | Healthy at 1,003. The median second's p99 rose from about 300 to 600 ms |
| 1,200 to 1,381 | A metadata node is away, with the default delay; its page cache is dropped | No snapshot. Its groups were current after about 60 s |
| 1,500 | GC again | 64 s; 361,164 copies trashed; all partitions deferred |
| About 1,600 and 1,700 | The provider took back two more storage machines | Nine partitions had one complete copy for a while. `fsck` ran before their 10-minute delay had passed, and exited with 1. Its counts were not kept. The cluster later reported healthy, and no time was left for another `fsck` |

- **Gateways shed devices without a fault.** One that was 85 ms slower than its peers sent all its devices away, which slowed the others. Up to 13 of 16 were in their backoff at once, and devices reconnected 1.39 million times.
- **Four episodes**, at 0 to 40, 495 to 555, 1,180 to 1,300 and 1,455 to 1,525 s, had nearly all errors. My first guess was a returning metadata node, because two began just after one took leadership.
  The workers' own results refute it: each episode was confined to the three workers of one load machine, whose tunnel already used 80% of a core. The other workers' saves were acknowledged.
- The cluster was smaller than the release's run at this rate, which had 24 gateways and 16 load machines, so the two do not compare.
- A worker's memory grew to 9 GB in 30 minutes.
