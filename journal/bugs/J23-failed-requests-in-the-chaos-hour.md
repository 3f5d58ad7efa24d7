# J23: failed requests in the chaos hour rose from 119 to 1,906

**Found by** the developers' own hours of `tessera-bench chaos`, on different VMs. It was recorded as a regression with an unknown cause.

**Cause.** It is not a regression. In [alternating runs on one machine](../chaos.md#the-cause-is-the-speed-of-the-machine), the older commit failed at least as many requests, and either failed a hundred times as many with fewer cores. The inspected failures were saves that reached their 10 s timeout during an injected quorum outage, which the guarantees permit.

**Fix, test and cost.** None.
