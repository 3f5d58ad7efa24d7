# Garbage collection, reconciliation and their simulation

## Problem

Reconciliation is a set union and GC is a set difference. They run concurrently on nodes with stale maps. Neither may
reduce a referenced block below three copies, and the union must not restore garbage indefinitely.

## Decisions

| Question | Choice | Rejected, and why (by reasoning, not measured) |
|---|---|---|
| Who copies | Each member pulls, driven by the table | A coordinator: it adds state to recover and nothing that the table lacks |
| Digests | One level, 8 bytes per 32 blocks, computed from the index on demand | A maintained Merkle tree: it costs memory and time on every save, and condemned blocks would have to be removed from it |
| Mark | Merge the shards' hash-ordered indexes into windows per partition | Bloom filters: false positives retain purged content. Holders that query shards: four times the metadata reads |
| Long grace periods | A cycle collects the epoch that an earlier cycle started | Sleeping in the cycle: `gc run` would block for a day, and a leader change would restart the wait |
| Where `gc run` and `fsck` run | In the gateway that receives the request | The control leader: overlapping cycles must be safe anyway, so routing adds nothing |

## What the simulation found

The invariant is that every acknowledged block stays in three domains, less one per unrepaired disk fault. It never failed.
The convergence check (no surplus and no garbage after the faults end) failed for four reasons:

| First seed | Cause | Fix |
|---|---|---|
| 480 | A source listed a block before it was marked. The caller swept its own copy, found it missing, and fetched it from the source's trash. | Ignore blocks held at the start of the reconciliation (c38cc41). The first fix (685a084) ignored only those already condemned, which was not enough. |
| 424 | A write that is refused after its fsync left a block on a node that was no longer a holder. | Look for such blocks at every map change and period, not only at start (c38cc41). |
| 367 | Repair copies had a fresh stamp. A member with a newer stamp survived a cycle and restored the block to the others, which then survived the next cycle. With daily cycles this would never end. | Repair copies carry no stamp. The partition's minimum stamp protects them, and a quarantine now raises it locally (c38cc41). |
| 8874 | The first window of a new mark discarded the previous condemned set of the whole partition. | Keep an epoch per condemned block (d146812). |

One expectation of the test was wrong: that two back-to-back cycles remove all garbage. A copy of under-replicated garbage can be in
flight during both marks (about 1 seed in 15,000). Aborting repair at each mark would have passed, but frequent cycles could then starve repair.
The test now waits until reconciliation is quiescent and then allows only one cycle (e8088fd, 66cc6e0); a scripted test covers the stamp livelock.

100,000 seeds then passed (6 min on 6 cores of a busy machine, 14 ms of CPU per seed), and again at a825343. `skip-gc-fence` and `skip-fsync` were caught at seeds 0 and 2.

## Can the tests fail?

Each guard was removed in turn, with 1,500 seeds.

| Removed guard | Scripted test fails | Random simulation fails |
|---|---|---|
| Partition's minimum stamp | yes | yes, first at seed 1472 |
| All minimum stamps | yes | seed 92 |
| Condemned blocks left out of digests | yes | seed 88 |
| Standbys and former members as sources | no | seed 279 |
| Drop refused after a second handoff began | yes | no |
| Drop refused after a version change | yes | no |
| Adoption at the dropping node's epoch | yes | no |
| No stamp on repair copies | yes | no |
| Minimum stamp raised by a quarantine | yes | no |

Random schedules rarely reach the handoff races, which need four events in order. The scripted tests suspend one operation at every
message in turn and run the other there.

## The time of `gc run`

With one million blocks of 2 KiB on an 8-core VM, a run without dead bytes took 0.6 to 1.2 s. With 8 to 180 KB of dead bytes it took 4.0 to 5.5 s,
because one dead record causes the rewrite of its segment. In a profile of a run after a purge, `pwrite` was 58% of a storage node's CPU time and the mark 5%.

| Option | Result | Kept |
|---|---|---|
| No rate limit | 4.9, 5.5, 6.9 s against 6.1, 6.1, 7.5 s, on 7% less data | No |
| Direct writes for compaction (51878dd) | After a first purge 4.0, 4.6, 4.4 s against 4.2, 5.5, 4.7 s. After a second 11.6, 9.0, 10.6 s against 6.1, 6.1, 7.5 s. That build also had the newer rate controller | No |
| `--quick`: only segments that are 25% dead | With 2.2 million blocks on a contended 32-core VM, 1.4, 1.1, 1.4 s against 28, 17, 30 s. It reclaimed nothing, and the full run 400 to 570 MB | As a flag |

`--quick` is not the default, because a full run is the only way to remove purged content from the disks. A node cannot tell purged records from other dead ones.
Punching holes would avoid the rewrite, but needs new summaries and a scan that expects holes. It was not built.
The mark now has up to 32 workers instead of 8; that was not measured at 400 nodes.

## Garbage that a handoff pins

`TestFullClusterRefusesSavesButRestartsReadsAndCollects` failed in 4 of 60 runs on 2 cores. Slow members had caused standby copies, and purged copies survived
the cycle in multiples of three. A handoff pins at the current epoch, as I6 requires, and cannot tell garbage from other blocks. With a full member it fails and
retries, so it overlaps almost any cycle. I first took this for a delay of one cycle. It is worse: `gc run` reported success with purged content on the disks,
and one surviving record keeps a whole segment on a disk that has no room to copy it.

| Option (only the last was built) | Objection |
|---|---|
| Pin at the block's own stamp | Safe by my reasoning, but weaker than I6 |
| Do not hand off condemned blocks | Pins made before the mark remain, and an aborted cycle would stall a drain for a day |
| Suspend handoffs during a cycle | Needs a lease, and back-to-back cycles starve handoffs. It misses restarts during the cycle |
| Holders report the overlap, and the cycle repeats for those partitions (1d2bc07) | One more grace period and fence per repetition |

No safety rule changed. `TestGCRunRemovesPurgedContentThatAHandoffPinsDuringTheCycle` failed in both runs before the change.
The unchanged full-cluster test then passed 240 of 240 runs on 2 cores of a busy machine.

### One repetition was not enough

That test later failed in 2 of 16 runs on 14 saturated cores, and in 6 of 32 with random stalls of up to 0.9 s added to RPC frames and 1.2 s to fsync.
The report named the deferred partitions, so the answer was right. A hedged write is acknowledged while other copies are still in flight. If one reaches a standby
after the cycle has started its epoch, the standby keeps it for one more pass, and its handoff then pins the members for another. Repetitions started only
within 5 s, and each waits for the grace period, so a grace period of 5 s or more allowed one.

A cycle now repeats at least three times if partitions remain deferred. The unchanged test then passed 48 of 48 such runs. Of the first 35, the five that logged a late write were exactly those
that needed a second repetition. The cost is up to two more grace periods, and only for an incomplete cycle.

Left: a late write to a member is not reported if no handoff of its partition runs during the cycle. That copy remains until the next cycle. It was not observed.
Stamping a write with the gateway's epoch would prevent it, but changes the fence protocol.

## Garbage that the report missed

The independent check (seed 3209) found purged content in one domain after a `gc run` that had deferred and skipped nothing. Two emptied domains were being
repaired during that cycle. The logs do not show which path the copy took, so I wrote a property test: under random faults, a cycle that reports completion leaves no garbage.

| Path | Change | Violations in 20,000 seeds with only this change missing |
|---|---|--:|
| A repair lists a block before the source's mark, and stores it after its own | Repairs that overlap a mark defer the partition, like handoffs | 1,271 |
| A restart restores trashed or dropped copies after the sweep, or on a node that is no longer a holder | After compaction, each node lists the partitions that it holds without a sweep | 69 |
| A node restarts between mark and sweep | A sweep without a mark defers the partition | 1 |

Without all three, 1,434 seeds fail. With them, none of 100,000 does, and the share of complete cycles in this simulation falls from 56% to 53%.
My first version counted a deferred sweep as a sweep, and failed 4 of 20,000 seeds: the node was no longer a holder in the repetition.
What is trashed does not change. The earlier tests had only scripted the paths that I had thought of.
