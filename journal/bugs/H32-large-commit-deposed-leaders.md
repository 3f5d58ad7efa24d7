# H32: on slow links between metadata nodes, one large commit caused elections in every group

**Found by** an independent test of the metadata service, with a commit of 3.7 MB and 10 to 30 Mbit/s for each node. The commit failed for 30 s, and saves in other namespaces took 20 s or failed.

**Cause.** The heartbeats of all groups waited behind the entry on one connection, for longer than an election timeout. Each retry and each new leader sent the entry again.

**Fix.** The receiver confirms a batch with an append of over 256 KiB, as it would any call. Until then, heartbeats and their responses also go over a second connection.
A leader that probes a follower repeats its append after each heartbeat response, so an append that is in transit is not sent again.

| Mbit/s, one run each | Commit | Slowest other save | MiB between the nodes |
|---|--:|--:|--:|
| 20 | 5.5 s | 2.5 s | 45 |
| 10 | 9.9 s | 7.0 s | 40 |

**Rejected.** Sending all heartbeats apart: they share the writes of appends under load. A longer election timeout would slow every failover.

**Tests.** `TestHeartbeatsOvertakeALargeAppendThatIsNotRepeatedInTransit` and `test/repro/delivery/H32-*`.

**Cost.** A second connection to each peer, from the first large append on. The appends of other groups still wait behind the entry.
