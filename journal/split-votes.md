# Repeated split votes

## Problem

`TestFeedContinuesWithoutGapAfterLeaderFailovers` failed in CI: a shard had no leader for 3 s. It failed in 7 of 1,800 runs of eight
failovers each. Two failures were traced, and in both the same two candidates tied in four consecutive terms.

A candidate retried after 3 ticks plus a random number of whole ticks, with 4, 6, 8 and then 10 possible values. Two nodes whose ticks are
closer than a round trip tie whenever they draw the same value. In that test all nodes tick together. Real nodes start at
arbitrary times, but their clocks barely drift, so a pair that ticks together continues to do so.

The Raft simulation had hidden this: each of its clocks ran up to 20% fast or slow, which separates tied candidates. The "1.42 s at
worst" in [restart-recovery.md](restart-recovery.md) holds only for such clocks.

## Options

```sh
go test ./internal/raft/simulation -run '^$' -bench Failover -benchtime 2000x
```

Simulated seconds from the fault to the next commit: median, maximum, and how many of 2,000 seeds reached the 2 s election budget.
All nodes tick together unless stated. Fsync times are exponential, with the given mean.

| Fault | Fsync | Before | Jitter of 8 ticks (20fda85, reverted) | Tie-break (da5eefb) | Also others wait (a4b76bd) |
|---|--:|---|---|---|---|
| Leader of five dies, drifting clocks | 1 ms | 0.64, 1.26, 0 | 0.70, 1.36, 0 | 0.64, 1.16, 0 | 0.64, 1.32, 0 |
| Leader of five dies | 1 ms | 0.74, 2.34, 5 | 0.84, 2.64, 8 | 0.74, 1.34, 0 | 0.74, 1.34, 0 |
| | 20 ms | 0.84, 2.72, 6 | 0.90, 2.70, 6 | 0.84, 1.40, 0 | 0.84, 1.40, 0 |
| | 100 ms | 1.24, 3.16, 48 | 1.28, 3.86, 73 | 1.24, 2.28, 23 | 1.22, 2.28, 17 |
| Leader of three dies | 1 ms | 0.82, 2.24, 3 | 0.94, 2.74, 25 | 0.82, 1.34, 0 | 0.82, 1.34, 0 |
| Leader and another of five die | 1 ms | 0.74, 2.24, 4 | 0.84, 2.74, 15 | 0.74, 1.34, 0 | 0.74, 1.34, 0 |
| Leader dies, two survivors cannot reach each other | 1 ms | 0.74, 2.34, 3 | 0.84, 2.44, 4 | 0.74, 1.82, 0 | 0.74, 1.74, 0 |
| Leader sends but receives nothing | 1 ms | 1.34, 3.02, 52 | 1.44, 3.24, 85 | 1.34, 2.14, 1 | 1.34, 1.94, 0 |
| | 100 ms | 1.92, 3.70, 742 | 1.98, 4.32, 972 | 1.92, 3.16, 741 | 1.90, 3.26, 684 |
| Leader restarts | 100 ms | 0.72, 3.28, 4 | 0.72, 2.50, 5 | 0.74, 1.90, 0 | 0.72, 2.34, 3 |

More jitter makes ties rarer, but lengthens each round by more than that gains.

With the tie-break, candidates compare the vote requests that they receive from each other. The one with the most up-to-date log, then
the lowest ID, retries after exactly 3 ticks, and the others wait like voters. A candidate that hears no competitor keeps the
random timeout. Only timers change, so the safety argument and the wire format are unaffected.

I took that for complete after 2,000 seeds. Seed 2373 tied twice: a third replica had lost its PreVote, kept its short retry timeout, and
campaigned together with the winner. Now every replica that sees a vote request and is no candidate waits like a voter (last column).
`TestSplitVoteIsNotRepeated` then held its 1.5 s on 50,000 seeds of each fault. With drifting clocks and 100 ms fsyncs, the last two columns do not
differ: 33 and 38 of 30,000 seeds reached 2 s.

The feed test, with its limit unchanged, then passed 2,400 of 2,400 runs. The slowest of its 19,200 failovers took 1.6 s, delivery included.

## Under load

1539901 against the code with this change and the audit outbox, alternately on one 32-core VM. No difference is shown; the host dominates.

| `scripts/benchmark-workload` | Before | After |
|---|---|---|
| `peak` (01c1830): save p99, ms | 1,114; 516; 485 | 1,012; 623; 1,204, with 6 failed saves |
| `failover` (01c1830): slowest delivery, s | 5.5, with 54 late; 3.4; 2.8 | 2.4; 4.6; 3.9 |
| `peak` (588be37), 25 minutes later: save p99, ms | 204; 96; 270 | 150; 199; 236 |
| CPU seconds that the host withheld in those runs | 131; 74; 175 | 88; 119; 159 |
| Server CPU ms per save in those runs | 1.85; 1.83; 1.83 | 1.85; 1.84; 1.84 |

In the last six runs, the p99 has the same order as the withheld time. I did not record that time for the earlier ones.

## Left

- A leader that receives nothing steps down after 0.7 to 1.4 s, because etcd raft checks its quorum once per period. With a split vote
  that can pass 2 s. A sliding window would save up to 0.7 s, but would also depose leaders after shorter stalls. Not built.
- An election and its first commit need several sequential fsyncs, so disks that take 100 ms still exceed the budget.
- Candidates that cannot reach each other can still tie repeatedly.
