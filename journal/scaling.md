# Scaling to 400 storage nodes on 100 machines

## Problem

Everything had been tuned with 10 storage nodes, 5 metadata nodes and a few gateways on one machine, where a dead process answers with a TCP reset.
The customer has 400 storage nodes, 20 metadata nodes and racks that go silent. [docs/scaling.md](../docs/scaling.md) has the hardware,
the method and the final figures. "X+" below means commit X plus the changes described up to that point, before they were rebased.

## First runs

One run each, with the rate raised every 10 s. Cells are the median of the per-second save p99 in ms, for the two halves of a step.

| Saves/s per quarter | 2,250 | 4,500 | 5,625 | 6,750 | 9,000 | 13,500 | 18,000 |
|---|---|---|---|---|---|---|---|
| Quarter, 9d33f88 | 72, 79 | 152, 94 | | 230, 188 | 258, 344 | 1,106, 1,827 | 8,847, 7,143 |
| Full, 25689d7 | 144, 164 | 197, 203 | 387, 397 | 469, 864 | | | |

Both ramps ended in overload, and there the checker reported late deliveries (P7): 1,456 up to 7.6 s, and 37,297 up to 9.5 s. At full size all of them were
in the namespace with 2,000 devices, whose single load machine had to receive 1.2 million entries per second. The other groups stayed under 0.8 s.

The same load per machine was twice as slow at full size. The causes follow.

## Feeds: gateways times Raft entries

With 24 gateways and 64 shards a Raft entry held two commits, and each entry woke 24 goroutines that each wrote to a socket. Socket writes were 18% of
a metadata node's CPU, and the tunnel roughly doubles the cost of each packet. Now a feed that has sent entries sleeps until the next multiple of
`metadata.feed_interval`, so that all of a node's feeds to one gateway share a write (40368c4).

One run at 18,000 saves/s on 4643ae5+, with the setting switched every 10 s:

| Interval | Save p50, ms | Median per-second p99, ms | Gateway machine CPU, % |
|---|---|---|---|
| 0 | 53, 52, 48 | 212, 173, 172 | 61, 59, 60 |
| 20 ms | 42, 41, 38 | 167, 138, 123 | 56, 56, 56 |

The cost is about 10 ms in the median visibility of a small namespace. I expected metadata CPU to fall, and it did not measurably.
Filtering each feed by the gateway's namespaces was not built. It would remove the remaining quadratic term in bytes, at the cost of subscription state that must survive failover.

## A rack goes silent: P7 was broken

One of five domains, with 80 storage nodes, 4 metadata nodes and 4 gateways, was cut off from all other machines at 9,000 saves/s. One run per row.

| Version | Latest delivery | P7 violations | Failed saves |
|---|--:|--:|--:|
| 25689d7 | 15.5 s | 48,237 | 462 |
| 9e636a4+, with change 1; a rebalance was running | 9.2 s | 613 | 1 |
| e6fc9ca, with changes 1 to 3 | 2.5 s | 0 | 0 |

1. The SDK probed one gateway at a time for 1.5 s, and some strides through the list visit exactly the gateways of one rack. It now starts the next probe after 200 ms without a
   TCP connection. A gateway that accepts the connection still gets its full timeout, so a slow cluster receives no additional handshakes.
2. A watch that had been refused by one gateway waited up to 6 s for the next. It now starts that search after 400 ms without a TCP connection (85f8a84).
3. The refusals came from healthy gateways. A feed tried the 20 metadata nodes in turn, 750 ms for each silent one, and missed its 3 s limit. It now asks all of them at once for the leader (f39cbc2).

I thought that change 1 would be enough. Changes 2 and 3 were measured together; the refusals that change 3 addresses fell from 4,030 to 0.
None of this shows with five metadata nodes and two gateways. `TestWatchProbesUnreachableGatewaysConcurrently` and `TestFeedFindsNewLeaderDespiteUnreachableNodes` cover it.

## Table distribution

When the rack was marked down, about 3,300 partitions changed, and the leader encoded them separately for each of 356 nodes. Writes wait for that map.
It now compresses a large delta once per version (190cbe2). Acknowledgements in those 2 s, of 9,000/s offered: 6,631/s before; 8,162/s and at least 8,432/s after. One run each.
A dip remains. I suspect TLS handshakes to the new standbys, but did not profile it.

A rebalance made 26 map versions per second, nearly all from reconciliation reports. They are now committed once per 250 ms tick (942a7bd).
The return of a rack took 103 versions before and 28 after. I did not measure a latency gain from this change alone.

## fsck

It used 16 workers at any size, and had not finished 248 GB after 92 s, when I stopped it. With one worker per storage node, up to 256, in the same memory, it took 14.4 s (927e5f6).
Much of the data was in the page cache, and the first attempt added to that. Garbage collection still has 8 workers: a cycle over 747,000 blocks with compaction took 25 s under load.

## Large transfers

An upload stopped after every 64 MiB for its slowest block and two round trips. Three checkpoints now overlap. Seconds to upload, with the three devices running at the same time:

| Link | Before | Overlapped | Overlapped, 5 requests instead of 12 |
|---|--:|--:|--:|
| 512 MiB, no added delay | 10.8 | 8.1, 6.1 | 9.5 |
| 512 MiB, 1 Gbit/s, 40 ms | 14.0 | 8.0, 6.8 | 12.6 |
| 64 MiB, 100 Mbit/s, 40 ms | 7.3 | 6.7, 9.9 | 7.0 |

Twelve BBR connections retransmitted 22% of their bytes at the rate limiter, so I guessed that fewer would be faster. They were slower on the fast links.

## Not fixed

- **A rebalance saturates new machines.** The scheduler observes disk latency, but four new machines ran out of network and CPU first, at about 170 MB/s each.
  The per-second p99 rose from 100 ms to 290 to 590 ms for as long as it lasted. A delay signal from the network would be the remedy; for now the operator sets `repair.max_rate`.
  At 8 MiB the p99 was 80 to 160 ms per second once the nodes had joined.
- **P7 after a total power loss.** At quarter size on 88405a9+ the last streams returned 6.5 s after the restart, with 48 deliveries of 5.0 to 5.4 s.
  Priority for watch handshakes (6390dcd) was not enough. On 43e8713 gateways served 6.6 s after the restart, the last leader was elected after 10.5 s, and the slowest
  devices needed 9 s more. My unconfirmed guess: their connect timeout had doubled to 12 s while the gateways had bound their ports but accepted no connection.
- **One namespace has one load worker**, which bounds what `peak` can measure on these machines. I expected four such namespaces at a quarter of the rate each
  to pass at 22,500 saves/s, but the p99 was 346 ms. The busiest machines were at 72 to 76% CPU, and I did not find which role sets that limit.

## What scaled without a change

Leaders were 3 or 4 per metadata node. Connections per storage process grew from about 220 to 360 for four times the nodes.
Storage machines were 50% busy at 4,500 saves/s per quarter, at both the quarter and the full size.
