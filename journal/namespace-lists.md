# Listing a user's namespaces

## Problem

Memberships are stored in the shard of their namespace, so a list reads every shard. Each list sent its own request to each, and often caused its own read barrier:
at most 1,970 lists/s with 64 shards, and 40 with 640.

## Options

| Option | Verdict |
|---|---|
| An index by user in one shard | A change of members would become a transaction over two shards |
| A cache in the gateway that feeds invalidate | A list has each namespace's seq and must be linearizable, so it still needs a barrier in every shard. The cache is also empty exactly when devices move to another gateway |
| **Concurrent lists share one query for each shard** | Chosen. It keeps no state, and a list joins only a batch that has not started |

Only the last was built. A batch starts when the previous one ends, or after 100 ms, so a shard without a quorum holds up no partial list.

A list still costs one seek in each shard, about 2.5 µs in a profile with a small state. A single list on an idle gateway costs what it did before.

## Result

`go test ./test/httpapi -run '^$' -bench NamespaceLists -benchtime 1x`, on a busy machine and not alternating: with 64 shards 2,602 lists/s before, and 3,989 and 3,165 after.
With 640 shards it was 553 and 1,325 after; the old code was not run. In the profile with 64 shards a metadata node used a quarter of a core, so that closed loop is bound by latency.
