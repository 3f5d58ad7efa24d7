# J24: failover exceeds 2 s with slow disks (open)

The journal of [split votes](../split-votes.md) recorded this from the simulation.

**Cause.** Detection takes 0.7 to 1.4 s. The vote, the new leader's first entry and a commit then each wait for fsyncs.

**Attempt.** The leader checked its quorum at every tick, over the last 0.7 s, instead of once per period. `BenchmarkFailover`, 1,000 seeds with exact clocks: median and maximum in simulated seconds, and seeds at 2 s or more.

| Fault | Mean fsync | Current | Sliding window |
|---|--:|---|---|
| Leader receives nothing | 1 ms | 1.24, 1.74, 0 | 1.12, 1.62, 0 |
| | 20 ms | 1.34, 1.90, 0 | 1.18, 1.78, 0 |
| | 100 ms | 1.82, 3.08, 255 | 1.62, 2.54, 111 |
| Leader of five dies | 100 ms | 1.22, 2.36, 11 | 1.22, 2.36, 11 |

It was not kept. It misses the budget too, and deposes a leader after any stall of 0.7 s.

No timer setting bounds this for all disks: a vote and a commit must both be durable, in that order, so two fsyncs of 1 s use the whole budget.
Real processes did not exceed it in ten failovers with 100 ms, so the script delays each fsync by 1 s; with 500 ms a failover took 1.98 and 2.10 s.

With the scheduler, three runs of the script took 3.4, 3.8 and 4.8 s. No design meets its budget of 2 s, but the floor is detection plus two fsyncs, or 2.7 to 3.4 s, so up to two further fsyncs are avoidable. No queue is involved, and the bug stays open.
