# Loss, growth and a drain under load

## Problem

Each step had a test, but the sequence had never run on a cluster at 80%. Only a store benchmark had measured the freed space.
`scripts/check-growth` runs it on one machine; [capacity](../docs/operators/capacity.md#loss-growth-and-a-drain-under-load) describes the setup.
It has ten domains, because the drain of one of five would fill the rest beyond the limit of 90%.

## Runs

| Run | Stored blocks | Code | Repair; growth; drain | Freed | Save p99; maximum |
|--:|---|---|---|--:|---|
| 1 | 4 MiB | Before the fixes | 21; 15; 41 s | 100% | **340**; 598 ms |
| 2 | 4 MiB | Before | 21; 17; 11 s | 100% | 21; 79 ms |
| 3 | 64 KiB | Before | 17; 21; 11 s | 94% | 42; 428 ms |
| 4 | 64 KiB | After | 18; 19; 28 s | 94% | 73; 375 ms |
| 5 | 4 MiB | After | 22; 25; 10 s | 100% | **352**; 1,270 ms |

No run had an error, a violation or a damaged block. Run 1 was meant to have 64 KiB blocks, but `tessera-bench fill` writes one block per file whatever `block.size` is.

Run 1 missed the SLO. Saves were slow for 26 s during the drain, while all nodes together copied only about 20 MB/s.
The cause is unknown. Other work shared the disk and the cores, and that run did not record the disk's latency.

Run 5 missed it too. Eight of its nine seconds with a p99 above 250 ms fell between the rebalance and the drain. The storage nodes then wrote 7 to 19 MiB/s, and the whole machine 270 to 520.
An fsync outside the cluster took up to 605 ms. A run on an idle machine, or on separate ones, is still needed.

## Findings

| Finding | Decision |
|---|---|
| A drain chose receivers by weight, up to 95%. In run 1 two disks reached 98% beside others at 78%, and then shed partitions | A first pass stops at 90%, as the drain's check does. In `TestDrainMakesNoNodeNearlyFullWhileOthersHaveSpace`, the drain of 77 partitions copies 77, not 93 |
| Repair also overshoots, to 96% | Kept. A lower first limit would give a nearly full cluster fewer receivers, and so a longer time with two copies |
| The status predicted 527,175 s for a drain whose moves ended 6 s later. It used the slowest receiver, whose rate was near zero | It divides all pending bytes by the receivers' total rate. That is too low if one receiver is really slower |
| SIGKILL during the rebalance restores recent drops: in run 3 a node had dropped 30 blocks, and returned with 26 more, new saves included | Kept. The reclaimer flushes the index every 30 s. A flush writes a manifest with every partition and segment, so one per handoff would be quadratic in the partition count |

After SIGTERM, or SIGKILL 35 s after the rebalance, nodes that had dropped 11 to 1,330 blocks returned with 1 to 6 more in all runs. The load adds about 15 per second.
