# GC cycles and fsck as jobs

## Problem

`gc run` and `fsck` were single requests, served by one process. At 25 million files `gc run --quick` took 137 s. With billions of
references a cycle takes hours and a full `fsck` days, so a leader change or a closed terminal would discard the work, and a periodic
cycle that was interrupted waited a whole `gc.interval`. One replica that had lost a reference could also make GC delete a live block.

## Design

The control group stores one record per job, with a bitmap of pending partitions and the partial report. Its leader hands slices of
partitions to all metadata nodes, and stores the checkpoint every 2 s. A slice that runs twice is harmless: GC's fence makes cycles
repeatable, and a result is merged together with the clearing of its bits.

| Question | Options | Choice |
|---|---|---|
| Slice length | Fixed: every slice reads a page ahead in every shard, so short slices waste reads, and long ones of a full `fsck` would take days | Start at one partition, and scale by up to 16 times toward 10 s. Not compared by measurement |
| Agreement of two replicas | Compare digests at one log index, which needs a pinned view for the whole cycle; or take the union of two linearizable reads after the fence | The union. A block is swept only if both replicas lack it. It needs no common index, and costs a second read |
| Which replicas | The leader and a follower; or any two | Any two, at random, with a third after 1 s. This also takes the scans off the leaders |
| Audit event of `gc run` | By the gateway at the end, which misses an interrupted command; or with the job's last update | With the last update |

The names of damaged revisions are looked up when the report is read. They can exceed the size of one Raft entry.

## The epoch in the report

`TestJobsResumeFromTheirCheckpointsWithoutTheirCallerAndLeader` failed once in CI, with epoch 3 instead of 2. I suspected a restart, or a slice that ran twice and lost its mark.
With four clusters on four cores under `-race` it failed 4 of 4, and all 2,552 deferred sweeps had another cause: slow members had caused standby copies, whose handoffs overlapped the cycle.
The cycle rightly repeated those partitions, but reported the repetition's epoch. That was a wrong answer, because the other partitions had not been collected up to it. The report now has the first epoch.

Skipping the repetition when no holder sees an unreferenced block was designed and dropped. A copy in flight from an earlier pass's trash is seen by no mark, and each such case needed another rule.

The test took 72 s because every slice read a whole page of each shard, past its own partitions, and was charged for it; a waiting slice also ignored a new rate. A query now names its last hash. The test takes 4 s.

## Checkpoints

An old leader could store an earlier checkpoint, and a delayed request could overtake a later one. Updates now carry the term and a sequence number, and a leader stores its term before it reads the checkpoint.
A counter that each leader increments was the alternative: a deposed leader could then increment it last, and fence the real one.

## One sequence for production and simulation

The simulation ran `Cycle.Run`, a second sequence of the same steps. A job now takes its clock, goroutines and calls from `jobs.Environment`, so the simulation runs `RunJob` and the monitor themselves.
The automatic fsck uses the same slices: after a restore it had read every reference through the control leader.

## Speed

`fsck --quick` looked up each copy, and a lookup reads and verifies a page of 4 KiB. A dense, sorted request is now answered from one scan. With 2 million blocks on five storage nodes and six cores,
the storage nodes' CPU time fell from 16 to 22 s to 3.3 s, and the run from 4.7 to 6.5 s to 1.5 s (two runs each, on a loaded machine). The metadata nodes need about 2.5 µs for each reference, in GC too.
There is one worker for each storage node, up to 24 for each metadata node, and the last slices shrink so that the workers finish together.
