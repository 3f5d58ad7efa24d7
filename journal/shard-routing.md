# Routing, scans and backups while shards split

A namespace's shard was its ID modulo a constant. About 30 places used that constant, or used a shard's index as a namespace ID. Each could give a wrong answer after a split, and GC could delete live blocks.

## Finding the shard

| Option | Verdict |
|---|---|
| Refresh the map after a refusal | Not built. Saves would pause until the control group has published the route, and for as long as it lacks a quorum |
| The refusal carries the parent's records, and the client keeps them beside the map's | Chosen. Records only grow within a history, so merging is an append |

The first version chose the shard from the routes of one history and sent the ID of the next. The simulation of splits found that: a child whose split a forced recovery had lost still answered.
It also found that reusing the group of an abandoned split is unsafe, because a forced recovery can return the group to its earlier namespaces. I had built reuse to avoid empty groups; they now stay.

The streams of moved namespaces first ended with `unavailable`. The SDK takes that for a fault of the gateway, so every watcher of a split range opened a connection to another one, and waited at least 300 ms.
I noticed it only while I examined the late deliveries of a chaos run; see below. They now end with `overloaded`, which this SDK and that of 0.2.0 retry on the same channel.

## Scans

| Option | Verdict |
|---|---|
| Each caller passes child counts | Not built. It changes ten signatures, and each caller needs its own retry loop |
| On a refusal, add only the new child's cursor to the scan | Not built. It is safe by argument, but the model had checked only a restart |
| `CoverShards` puts one snapshot of the routes in the context, and repeats the scan | Chosen. `Client.ShardCount` was deleted, so the compiler found every loop |

A restart costs GC little, because it continues at the first window that it has not visited.

Two uses of a shard's index were not loops, and would have failed silently:

- After a restore, requests wait until their shard has repeated the revocations. A namespace that split off meanwhile would have passed that gate, so it is now keyed by base shard.
- A gateway flushes the audit outbox of the namespace's shard before it acknowledges a removal. A retry that the child answers has its record in the parent.

## Backups

The groups of a backup are downloaded in separate requests, and the gateway keeps no state.

| Option | Verdict |
|---|---|
| A new request parameter with the number of splits | Not built. A program written for 0.2.0 would omit it, and either fail for ever or miss a child silently |
| A lease in the map that holds splits during a backup | Not built. A backup can resume days later |
| The number as a suffix of the plan's `history_id` | Chosen. Every client returns that value unchanged, and already discards a checkpoint when it differs |

The balancer also starts no split within a minute of an export, so that a long backup does not start again and again.

## Checks

One run each, on a machine at a load of 100 to 240:

- `go test ./test/independent -run UnderFaults -namespaces 12`: 13 splits during its 20 fault scenarios, and no violation.
- `tessera-bench chaos --duration 240s --seed 11 --shards 2 --rate-scale 0.5`: a split in each round, 37 GC cycles with zero periods, 1,489 purges, 38,051 revisions read back, and no violation. The slowest delivery outside outages took 2.2 s.
- The first again with `-seed 5`, `balancer.period=5s` and `balancer.max_shard_size=8KiB`, which adds splits of ranges: no violation.
- `tessera-bench chaos --duration 200s --seed 12 --shards 1 --rate-scale 0.5` with `balancer.period=5s` and `balancer.max_shard_size=256KiB`: 25 splits, and 886 deliveries later than 5 s, up to 6.3 s. Nothing else was violated.
  The first of them overlapped a gateway and a metadata node that were cut off, 0.8 s after a split had ended, and the load generator itself waited up to 1.1 s for a CPU.
  After the change to `overloaded`, the same command had no violation and a slowest delivery of 2.7 s. Its generator waited only 0.4 s, so the two runs do not show which cause mattered.
