# CPU time of the metadata nodes

## Problem

On `peak` at 9,000 saves/s the five metadata nodes used 5.7 of 32 cores. The goal was half of that. **It is not reached: the gain is a quarter.**
The first profile had 31% in applying, 22% in reading and writing connections, 15% in the Go scheduler, 11% in the Raft event loop, 7% in flushes and 7% in the log.

The whole workload saturates an 8-core VM at 1,800 saves/s, so `BenchmarkShardLoad` sends only its metadata requests: 9,000 commits and 10,500 reads a second
from ten clients to ten shards, with feeds and TLS. Its cost per save was within a tenth of the real one. Repeated runs differ by up to 13%, so a smaller step in a single run proves nothing.

`go test ./test/namespace -run '^$' -bench ShardLoad -benchtime 1x -tessera PATH`

## Fewer messages and wake-ups

One run of 8 s each, six threads per node. Each row includes those above it.

| Change | Commit | Server µs per save | Client µs | Save p50 ms |
|---|---|--:|--:|--:|
| Before | 5a8c0aa | 600 | 163 | 28.3 |
| Followers apply once per tick, one group at a time | 5a5d3b6 | 532 | 174 | 16.5 |
| A read barrier covers all queries that precede its round | 4590245 | 524 | 175 | 17.5 |
| All nodes start their rounds at the same instants | 67c60b7 | 486 | 169 | 14.8 |
| Heartbeat responses wait for the append responses | a125302 | 467 | 164 | 15.1 |
| A round's replies leave together | cd1cd16 | 463 | 161 | 15.0 |
| A busy client sends once per round | 844359f | 445 | 138 | 17.1 |
| The same with `--cpus 2` | | 393 | 146 | 16.3 |

Before 4590245, all but the first query of an interval waited for the round after the next. a125302 gives part of that back, because a read now waits for an fsync.

## Cheaper applying

`GOGC=400 go test ./internal/metadata/journal -run '^$' -bench Commit/rename -benchtime 30000x -cpu 4`, alternating runs, and one 12 s run of the model with three threads per node:

| Change | Commit | µs per rename and replica | Model: server µs | Save p99 ms |
|---|---|---|--:|--:|
| Before | f73106e | 48.8, 49.3, 50.0 | 507 | 612 |
| The record cache is a log instead of fixed slots | df6ce15 | 49.0, 49.4, 46.9 | 437 | 125 |
| Keys on the stack, records in an arena (78 to 49 allocations) | 3802838 | 45.6, 42.3, 43.1 | | |
| Write batches without locks; prefetching in flushes | 3a77749 | 43.9, 42.7, 39.9 | 393 | 69 |
| The log is extended with zeros | 9a3e987 | | 408 | 93 |
| Replicas flush at different times | a208f89 | | 448 | 100 |

The first touch of a page is expensive on these VMs: page faults were about an eighth of a young node's time. Growing the old cache touched 16 MiB while its shard waited,
on all five replicas at once, which I take to be the cause of the p99. The last two rows showed no gain in their one run. They remain because they remove a block allocation
from most fsyncs and a flush that a whole quorum shares.

The first log appended every revision, which evicted files that were still in use. 879dc19 overwrites in place. Its microbenchmark depends on the order of the runs:
45.4, 39.8, 38.1 against 41.5, 34.6, 35.7 when it ran second, and 37.5, 40.5, 37.2 against 41.9, 40.1, 41.0 when it ran first. Together with point lookups for short journal reads (9aa4d80)
and calls without a derived context (026c896), the model went from 461, 453, 408 µs to 395, 380, 400, and the client's cost did not change. Merging commit announcements (554ef24) was not measured alone.

## Fewer compactions

At 54,000 renames/s compaction was 22% of the time. The microbenchmark has 1.5 million renames, with the three versions running together on a busy VM.
The cluster figures omit one run each for which the host withheld CPU time.

| `L0CompactionThreshold` | Microbenchmark µs | Three voters at 54,000/s: µs per rename | p99 ms |
|---|---|---|---|
| 4 | 52.7, 51.8, 53.2 | 156, 155 | 2,441 (also disturbed), 118 |
| **8** | 49.6, 48.0, 47.3 | 144, 144 | 133, 79 |
| 16 | 44.1, 46.1, 44.0 | 137, 132 | 89, 90 |

16 is cheaper still, but every scan seeks in each file of level 0, and I did not measure that cost.

## What gained nothing

| Attempt | Server µs per save | Without it |
|---|---|---|
| Transparent huge pages for the whole machine | 474 | 445 |
| `internal/transport/eventloop` for the server's connections | 391, 399, 382 | 395, 380, 400 |
| The same, polling every millisecond | 399, 406, 376 | |
| `GOGC=25` | 372, 398, 344 | 411, 363, 375 |
| Profile-guided optimization | 385, 378, 400 | |

Sending the leader's writes to the followers was not built. The profile bounds its gain at a fifth, before the cost of entries about three times as large.
The leader would have to execute before committing, and the hash comparison could no longer detect its mistakes.

## Result

5a8c0aa against 2daa8ef, which precedes the compaction change, alternating. The 32-core rows include other changes to gateways and storage nodes.

| Measurement | Before | After |
|---|---|---|
| Model, six threads: server µs per save | 583, 575, 590 | 442, 441, 392 |
| Save p99 ms | 457, 374, 323 | 56, 46, 34 |
| Server µs per reconnecting device | 127, 112, 111 | 66, 41, 47 |
| Seconds for 60,000 reconnections under that load | 2.6, 1.9, 2.4 | 1.5, 1.3, 1.1 |
| Save p99 ms meanwhile | 1,074, 386, 1,006 | 182, 128, 103 |
| 32 cores, `peak.json --scale 0.5 --rate-scale 2 --gateways 10 --duration 9s`: metadata µs per save | 713, 644, 643 | 515, 479, 466 |
| Save p99 ms | 183, 315, 76 | 59, 44, 43 |
| 32 cores, `rename.json --plaintext --metadata-nodes 3 --rate-scale 0.9` (54,000/s): metadata µs | 179, 176, 176 | 155, 154, 155 |
| Save p99 ms | 90, 76, 75 | 242, 101, 129 |

On an idle machine the old version also meets the SLO at 54,000 renames/s, **with a lower p99**. I suspected the bursts, but the p99 was 226 and 152 ms without those of requests,
177 and 142 ms without aligned rounds as well, and 127 and 138 ms without those of replies. The cause is unknown.
While the host withheld CPU time, the first seven runs of that series missed the SLO by seconds in every variant, as did a run beside 9 cores of other load.

The profile is now flat: a third is applying, a fifth flushes, compactions and Pebble lookups, and a third the fixed cost of 100 rounds a second, which does not grow with the save rate.

The replication logic of 2daa8ef passed simulation seeds 100,001 to 200,000. A sweep from seed 1 was stopped after 95,000 without a failure.
With `GOMAXPROCS=1 GOGC=400` and a process for each core, a seed takes 30 ms instead of 100.

## Restart

After a power loss of 20 metadata nodes, saves had resumed only after 5 to 10 s. I could not reproduce that on the metadata side.

- Five killed nodes with 60,000 devices and an emptied page cache committed in every shard after 1.2, 1.0 and 1.6 s. Opening the storage took 0.2 s in the last of these, and is now logged.
- In simulation (32 groups, 30 seeds), the last election ended at most 1.1 s after the last voter started with fsyncs of 10 ms, 1.8 s with 50 ms and 4.4 s with 150 ms.

The slow restarts grew with the stored blocks, so my untested guess is that recovering storage nodes delay them.

Deferred applying shifted the timing of `TestRecoveryFinishesWhenTruncationOutpacesSnapshots`, which then failed. The old code failed the same script in 78 of 300 seeds:
a snapshot ended just before the recovery's target, so a second was needed. Since f73106e the fetch waits up to 300 ms for the target to commit, and all 300 pass.
