# The control group: distribution, detection and accounts

## Problem

400 storage nodes need each change of a 4,096-entry table within about 100 ms, because a node with a
new partition version refuses writes under the old one. An idle node may use 5 ms of CPU per second
in all. Gateways need 100,000 account records, and must keep serving without the control group.

## Decisions

The rejected options were reasoned about, not built, so they have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who plans | The leader, which proposes a delta against the version that it read | Planning in the state machine: every replica spends the 33 ms of a plan, and a changed planner makes releases diverge |
| Distribution | The heartbeat is a long poll whose reply is the delta | A separate stream needs its own liveness traffic; polling each second leaves gateways on refused versions |
| Delta source | Each record stores the version that last wrote it | A delta log needs truncation and a fallback, and sends a record once per change |
| Unknown token | One coalesced linearizable refresh of the cache | A lookup per token turns a flood of bad tokens into control load |
| Paused leader | Probe the replicas while a call is slow; cancel it on a newer term | An attempt timeout of 1 s resends every request to a leader that is only overloaded |
| Detector time | Ticks that the leader has processed, from zero in each term | Wall time: a paused or new leader would mark every node down |
| Two nodes on one host | Refuse a host in two domains at registration | Merging domains silently leaves the operator with fewer domains than configured |

`healthy` does not wait for the detector. A heartbeat that ends because its connection closed makes
the cluster unhealthy at once, although the map changes only after the timeout. Otherwise a script
that kills a node and waits for health would continue before repair had begun.

## Measurements

One run each, on a 32-core machine that was busy with other work. They are upper bounds, not results.

`tessera up --storage-nodes 400 --set repair.out_delay=2s`, no blocks, TLS, load average 118.
CPU is the whole process, so it includes repair and Raft.

| | |
|---|---|
| Accepts saves; healthy | 4.5 s; 6.8 s |
| Map versions for 407 registrations and 12,288 reconciliation reports | 28 |
| Idle storage node | 2.4 ms/s mean, 3.4 maximum; one node sampled had 26 MiB anonymous and 24 MiB file-backed memory |
| Idle metadata node | 102 ms/s mean, 152 maximum |
| A node is killed: healthy again | 6.5 s, of which 6 are the two delays; 13 map versions; 49 ms of CPU per storage node |
| Nodes wrongly marked down | 0 |

`go test -bench PlanNodeLoss ./internal/cluster/placement`: 33 ms at 400 nodes and 614 ms at 4,000. A plan
runs only when a node changes, and reports do not trigger one.

`go test -run '^$' -bench . -benchtime 1x ./test/operations` creates 100,000 records with 256 requests in flight:
8.3 s at load average 53 (with a profile running), and 18.0 s in an earlier run. Each creation is its
own Raft entry and shares the log's group commit. The apply goroutine was 71% busy, four fifths of that
in Pebble point reads. Caching the actor and the audit counter would remove about half of those
reads; that is not done, because creation is not on the save path.

## Wrong guesses

- I assumed that a restarted replica can always read some version of the map. The state is flushed
  lazily, so after all nodes of a young cluster were killed no node had one, and
  `cluster status` failed in exactly the case that it and `force-recover` exist for.
  `TestForceRecoverWorksWithoutGatewayAfterWholeClusterRestart` found it. The survey now discovers
  nodes and groups from the replicas.
- The fake-clock tests aborted inside the race detector. I blamed timers that had already expired and
  removed them, without effect. The Go runtime gives all timers of a `synctest` bubble one detector
  context; with `GOMAXPROCS(1)` in that package the abort did not recur.
