# Catching up under load

## Problem

In one 30-minute run of d802ee5 (20 metadata nodes of 4 cores, 64 shards, 100 million revisions, 18,000 saves/s), a node stopped for 181 s and
returned with a cold page cache. It needed no snapshot, but led its first groups only after 57 s. The target is to be current within a tenth of the outage, 18 s.
**The target is missed, and nothing has been changed.** This entry analyzes that run's logs. The catch-up was neither reproduced nor profiled.

The 57 s are an indirect measure. Only a leader exports `replica_lag_entries`, and the returned node's metrics were polled. The time therefore covers only the
three groups that it came to lead, and includes the 2 s for which it must first follow. Poll the other nodes next time.

## Where the time went

| Measurement | Value |
|---|---|
| Opening the storage | 0.48 s |
| The process's CPU use before it stopped | 1.7 cores |
| The same, 8 to 38 s after its start | 2.8 cores |
| The machine in that interval | 15% idle, 2% waiting for I/O |
| CPU time until it led, interpolated from 30 s samples | About 155 s |
| Applying under the same load, in an earlier profile of 8 s during garbage collection | 0.42 cores |

So CPU appears to limit the catch-up, not the cold disk. At 0.42 cores, applying the missed entries takes 76 CPU seconds, or 19 s on all four cores,
before flushes, compactions and new entries. Larger pages or more parallelism cannot reach the target on such a node: applying must cost less.

In that profile and another node's together, point lookups in the storage engine are 57% of applying. Reading idempotency records is 26% of applying,
nodes 19% and links 16%. An idempotency key is a hash that is absent unless the request is a retry, so its lookup consults every level.

## Options, none built

- Avoid the idempotency lookup with an in-memory filter. It saves at most 26%. It must cover 7 to 14 days of keys and survive a restart.
- Transfer the source's resulting writes in place of commands. That avoids all lookups, but needs a new archive format.

## A wrong guess

Two episodes of timeouts began soon after a returned node took leadership, so its cold caches were suspected. But each episode was confined to the devices
of one load machine, and a slow leader would have affected all of them. The leadership rule is unchanged: a preferred node requests a group once it has
followed for 2 s and applied that group's committed entries. It does not wait for the node's other groups. The cost of that was not measured.
