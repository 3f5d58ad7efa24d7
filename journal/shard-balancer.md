# Balancing shards by load and size

Placement counted groups. With all load on one shard, six metadata nodes served 0.94 times the rate of three.

## The planner

The simulation (`internal/cluster/placement/load_test.go`) has nodes of one core, measurement errors of 7%, and a leader that costs 1.5 to 2.5 followers while the planner assumes 2.
The table has the means of 40 seeds. "Random" is 6 to 18 nodes with 1 to 16 shards and three Zipf loads in turn; its ratio compares the rate after balancing with that before.

| Version | Twice the nodes: ratio; actions | Random: ratio (worst); actions; sets of voters |
|---|---|---|
| A new set of voters if it gains 1.2 times as much as one in use | 2.03; 9.1 | 1.25 (0.98); 5.4; 8.5 |
| A new set only if no move or split helps without one | 2.01; 9.3 | 1.29 (0.94); 7.4; 7.3 |
| An action by load exempts every group from moves by count, not only its own | 2.03; 7.8 | 1.29 (1.00); 5.6; 7.3 |
| A child starts on the nodes that will serve it | 2.08; 4.0 | 1.28 (1.00); 3.5; 7.3 |

From the third row on, the new nodes join one at a time, and each clears the exemptions.

- I expected the losses of rate to come from measurement errors. They came from the planner by count, which filled the node that a move had just relieved.
- The design created each child on its parent's voters and moved it afterwards. That copies it twice, the first time at the cost of the saturated nodes.
- Moving single voters, as the planner by count does, was not built for load. It gives nearly every group its own set of voters.

## What counts as busy

| Signal | Verdict |
|---|---|
| Commands per second | Not used. One commit can have a thousand operations, and no rate says how much a node can take |
| The share of time spent applying | Divides a node's load among its groups. Alone it would split a shard whose disk is slow, so it is capped at the cores that its voters used |
| The node's CPU time | Decides whether a node is busy, and whether another can receive |

The first version discarded its samples whenever a shard had a new leader. In a real run it did not act for 60 s at 60% utilization.
The likely cause showed in a second run, on a contended host: the detection of slow nodes reported a saturated voter among idle peers six times in 39 s, which moves leaders. An incomplete sample is now skipped instead.

## Real processes

`go test ./test/resharding -run '^$' -bench . -benchtime 1x`, on an idle 32-core machine. Each metadata node is pinned to one core, and 3,000 writers in a closed loop commit straight to the shards, without gateways or blocks.
The first runs used `balancer.period=5s`, and alternated three times with those without the balancer.

| Benchmark | Without the balancer | With it |
|---|---|---|
| p99 of 200 commits/s beside a namespace at its limit, in the last 10 s | 378, 197 and 386 ms | 79, 130 and 19 ms |
| Time until that namespace had its own group | | 30 to 50 s, during which the p99 reached 0.6, 0.9 and 1.3 s |

Twelve splits of namespaces with 100,000 entries, each with 20 devices saving through gateways and 50 watching, took up to 2.3 s. No save failed. The slowest save of each run took 154, 36 and 65 ms, and the slowest delivery 598, 489 and 500 ms.

My first attempt to measure twice the nodes failed. With a period of 5 s the balancer began its next split as soon as one had ended, so the 70 s held almost no steady state.
The last 10 s had 13,200, 22,400 and 18,000 commits/s on six nodes, against 14,300 to 17,200 on three nodes after 30 s. While a saturated shard is copied, its rate falls by up to a half, and single commits took up to 5.8 s.

Two further series ran three and six nodes side by side, on separate cores, three times each.

| Series | Six nodes, commits/s in the last 10 s | Three nodes without the balancer | Three nodes with it |
|---|---|---|---|
| A period of 20 s, for 110 s | 18,500, 28,900 and 9,900 | 15,300, 10,300 and 13,100 | It split in every run, and ended at 4,500 to 9,000 |
| With peaks of CPU time, and a period of 15 s, for 100 s | 19,500, 22,900 and 14,600 | 12,200, 20,400 and 8,300 | It never split, and ended at 11,300 to 14,600 |

In the first series a node counted as having spare cores if its *lowest* sample was low. One six-node run therefore split onto the same three nodes, and the uniformly overloaded clusters split for nothing.
The simulation had missed it, because it gives the planner one sample. The one run that finished its split early served 27,400 commits/s over its last 50 s, 2.2 times the three nodes beside it.

The target of 1.7 times is **not shown**: the second series gives 1.6, 1.1 and 1.8, directly after the split. What stands in the way:

- Copying and pruning take 50 to 60 s on a saturated parent, after only 30 s of load, so the runs end as the split does. A run of the benchmark's default 5 minutes, or on separate machines, is the next step.
- Three nodes alone vary between 8,000 and 20,000 commits/s from one interval to the next, probably with compactions. That was not profiled.
