# Map changes of any size

## Problem

`--partitions 65536` never started, because the first table exceeded the 4 MiB limit of a Raft command. A smaller table could reach it when a domain failed.
The failure itself was in the same entry, so it was never committed either, and no alarm said so.

## Options

| Option | Result |
|---|---|
| Raise the limit, or compress the delta | Rejected: the size also grows with the length of node IDs, so some table would fail again. |
| Commit the table in ranges, each as a map version | Rejected as unsafe: a node that returns must get new versions of all its partitions in the entry that marks it up. Otherwise it counts as reconciled after missing writes. |
| Store byte ranges of the delta, and apply them with the last | Chosen. The map changes atomically, and account changes commit between two fragments. |

A failure needs no such atomicity, so it is committed first. If the leader dies between the two entries, its successor's periodic plan adds the table.

## The second obstacle

With fragments, 65,536 partitions on ten nodes accepted saves but were not healthy after 70 s. A profile put 88% of a storage node's CPU time in the repair planner, which scanned all its partitions after each finished task.
With a queue for each kind of task, and a scan at most every 100 ms under one map, the cluster was healthy after 22 s on the same loaded machine.

## Limit

Every node still receives a large delta whole, compressed, from the control leader.
