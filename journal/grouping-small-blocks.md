# Grouping small blocks before placement

The design is commit 591ea1f6, in which it is on. 963f94cb makes it a switch, `storage.nodes_per_intake_set`. [The block store](../docs/contributors/block-store.md#intake-nodes) describes it.

## Problem

On 400 storage nodes, each gets about 70 copies a second. Each copy has its own wake-ups, packets and fsync, so [a save costs 5 ms of CPU time and three fsyncs](where-the-time-goes.md).
The targets are 2.5 ms, less than one fsync, a p99 of 100 ms and 27,000 saves/s.

## Options

Only the last was built. The others were rejected by reasoning.

| | A gateway packs blocks into one object | Blocks travel in the Raft entry | The revision chooses a partition | Intake nodes |
|---|---|---|---|---|
| P1, P2, I4 | Unchanged for the pack | A majority of three voters is two copies | Unchanged | Unchanged: the copies are on standbys |
| Reads, office caches, deduplication | A map from each hash to its pack and offset, in each shard | Two locations, one in the shard | A map from each hash to its partition | The hash still names every holder |
| GC (I7), fsck, lost blocks | They walk references in hash order, so they need a second index | A second kind of copy | As for packs, and the storage index is ordered by hash too | One changed rule, below |
| Purges | A pack must be rewritten, and the references of several shards changed together (I14) | The bytes are in the log, its archive, the database and metadata backups | Unchanged | Unchanged |
| Backups, splits, upgrade | New records in each | Five copies of the bytes pass the shard (I9, I12) | New records in each | Two fields of a partition |
| Cost | Probably the lowest: three writes for about five saves | Eight copies | Three copies | Six copies, all in batches |

Packs would be the fastest, and need a new safety argument for purges, GC and fsck. The store already had a safe way to put a block on other nodes than its members and to move it later: a standby and its handoff.
**An intake set is three nodes that are standbys of many partitions.** 400 nodes have eight sets, so each of 24 nodes gets about 1,100 small writes a second at 9,000 saves/s, and the existing batching applies.

## Decisions

| Question | Choice | Rejected, and why (by reasoning unless a figure is given) |
|---|---|---|
| Where the table lists intake nodes | In `Standbys`, with a count of those that replace no member | A list of its own: any code that forgot it would lose data, where now it only loses speed |
| Who selects the set | The partition | The gateway. That would share more packets, but every intake node would hold every partition, and write back eight times as many batches |
| Who writes back | Each of the three, in turns, with the existing handoff | One node that tells the others to drop: a third of the requests, but I6 would rest on another node's word |
| The epoch of the members' pins | The block's own stamp | The current epoch, as in other handoffs. Under load every partition always has a write-back, so no `gc run` would be complete. `TestWriteBackOfNewBlocksDefersNoPartition` fails with it |
| The disk scheduler | It does not limit write-backs | Its floor of 4 MiB/s is below an intake node's flow, its batches have 64 KiB there, and a transfer makes every node send 33 pings a second |
| While a member is down, full or unreconciled | Writes go to the members and standbys | Intake: after the loss of a site, all small blocks would accumulate on 24 disks |
| Which holder a read asks first | The kind that served recent reads | Always the intake node: an initial sync would double its requests and concentrate them |

**The own stamp is safe** because a member's copy is then protected against exactly the cycles against which the dropped copy was. A block whose stamp is below its partition's minimum, as after a restart, takes an ordinary handoff.
A write-back defers a partition only if it overlaps the mark and carries a block that this mark could condemn. [The earlier rejection](garbage-collection.md#garbage-that-a-handoff-pins) of that rule stands for other handoffs.

## Results

`scripts/benchmark-small-saves` runs a quarter of the layout on one machine of 32 cores: 100 storage nodes, two intake sets and 2,250 saves/s. 93dbdf9c and 591ea1f6 ran alternately, three times, for 10 s.
The latter had `WARMUP=30`, because a shorter run hides the cost of the write-backs. During the first run of 591ea1f6 in both columns, the machine waited 284 s for its host's cores, against 2 to 26 s in the others. No request failed, and no promise was broken.

| Per save | Before | Intake | Before, fsyncs of 10 ms | Intake, fsyncs of 10 ms |
|---|---|---|---|---|
| Fsyncs of segments, background ones included | 2.80, 2.82, 2.84 | **0.52, 0.54, 0.54** | 2.35, 2.35, 2.37 | **0.32, 0.36, 0.36** |
| Storage CPU, ms | 1.66, 1.84, 1.63 | 1.53, 1.07, 1.06 | 2.22, 2.18, 1.98 | 1.88, 1.36, 1.39 |
| All servers' CPU, ms | 4.35, 4.65, 4.14 | 4.27, 3.60, 3.53 | 4.92, 5.04, 4.57 | 4.92, 3.94, 3.97 |
| Packets at storage nodes | 12.1, 13.5, 13.7 | 10.6, 10.7, 10.9 | 13.8, 13.6, 13.7 | 10.5, 10.9, 10.7 |
| Median, ms | 11, 13, 11 | 17, 15, 15 | 30, 29, 28 | 41, 31, 31 |
| p99, ms | 24, 27, 22 | 38, 28, 28 | 46, 44, 41 | 96, 46, 48 |

The runs with slow fsyncs have the fault hooks, which cost CPU time. Their delay does not model a hard disk's seeks, which reads would share with fewer fsyncs.

Single runs, of which only the last has the final code:

| Run | Result |
|---|---|
| The first version | 1.54 ms of storage CPU, against 1.80; p99 52 ms, against 24 |
| One set in place of two | 1.07 ms and 0.28 fsyncs; p99 65 ms |
| Three times the rate, on the disk | **6,046 of 6,753 saves/s and a p99 of 3.3 s,** against 6,591 and 105 ms. Storage CPU 1.06 ms, against 1.28 |
| The same with the data in memory | 6,654 saves/s; p99 129 ms; 0.93 ms of storage CPU and 2.3 ms in all |
| An intake node is killed, with the data in memory | No error, and a p99 of 65 ms in the worst second |

At three times the rate, all 100 nodes wrote six copies to one disk for 45 s, which by my estimate is more than the 13 GB after which that disk slows. The run without intake lasted 17 s. I did not measure the disk, so that cause is likely but not shown.

**Wrong at first.** The planner started all due write-backs at its tick of 500 ms, on nodes with one thread, and 2% of the writes were hedged. They now start at random times. The same commit stopped hashing a block at its source,
checked a segment's file once per read instead of once per block, and made the scan of the index's memtable cheaper. Those were 10 to 14% of a profile each, except the hash. The four together took the p99 from 52 to 28 ms; none ran alone.

## Checks

| Check | Result |
|---|---|
| `test/repairsim` with intake sets: bounded faults, any number of lost disks, and erasure | 11,300, 4,300 and 10,300 seeds passed. 8,000 of the first preceded the last small changes |
| The pins ignore the stamp; a write-back never defers a partition; it is an ordinary handoff | A test fails for each |
| `tessera-bench chaos`, three seeds of 150 s, 12 storage nodes, every small block through intake | 130 faults, 67 GC cycles, 5,781 purges, 140,152 revisions read back, no violation |
| `test/backup` and `test/cache`, with intake forced on | Passed |
| `test/repair` and `test/storage`, with intake forced on | Four failed, and three had not ended after a minute, when the run was stopped |

Of those seven, two count exactly three copies, and two wait for a hedge around a slow member, which no longer gets the write. One wipes all standbys, which were then most of its cluster. I read these five, and did not adapt and rerun them.
The other two fill small disks, and the dropped copies filled the intake nodes first. A node now leaves its set at 90%, which a unit test covers. No non-author had tried to break the design when this was written.

## What stands in the way

- **The other roles.** Gateways and metadata nodes took 2.5 ms a save in the quiet runs, so no design on the storage side reaches 2.5 ms in all at this rate. Block reads and writes were about 5% of a gateway's profile, without their socket writes, and writes to devices a third.
- **Packets are hardly shared.** A gateway sends each intake node 280 blocks a second here, and would send 70 at full size, so this benchmark overstates even that gain. Packs would share them.
- **Small blocks are written twice,** and an intake node's disk takes all those of its set: by estimate 11 MB/s at 9,000 saves/s. The sets do not rotate, so these disks wear sooner.
- **Batching costs latency:** 4 ms at the median, and a p99 that is higher by 1 to 14 ms with quick fsyncs. That and the doubled bytes are why the switch is off.
- **A partition has eight writers instead of five,** so three failures in distinct domains make more partitions incomplete, and the replacement of an intake node changes an eighth of the table.
- **Nothing slows the gateways if write-backs fall behind.** The blocks keep their three copies, and the node leaves its set when it fills.

It has not run on separate machines.
