# A device's return with 30 namespaces

## Problem

In `peak-memberships`, the loss of one gateway delayed the saves of all devices: at half scale, the median save of that second took 180 to 340 ms, and recovery took 3 to 4 s.
Each of a device's 30 subscriptions was a request of its own. It had two goroutines, three contexts, a watchdog timer, two authentications, one RPC to its shard and one write to the socket.

## Options

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| The protocol | One stream with many cursors, as over HTTP | Credit, errors, pushes and announcements belong to a stream. One unavailable shard would end all 30 |
| | A new frame with a list of cursors | It needs negotiation and a second encoding of each response, to save about 1 µs of parsing for each cursor |
| | **The same frames in one WebSocket message, which the gateway treats as a batch** | Chosen. Earlier clients and gateways need no change |
| Refusals | The batch reports them | It would repeat the logic for homes, splits, histories and isolation |
| | **The batch only confirms. Any other request takes the separate path** | Chosen. Every refusal still comes from one place |
| The metadata reads | One query for each device and shard | With 64 shards, 30 namespaces would still need 24 queries |
| | The list of a user's namespaces | It makes the same lookups, for more namespaces than the device watches, and lacks the feed's position |
| | A cached role and head | The order of a removal and an access check rests on a linearizable read after the subscription |
| | **One query of each shard at a time, for all devices of the gateway** | Chosen. It also admits the work (I18): a storm makes the queries longer, not more numerous |
| A shard that does not answer | A fixed timeout, and then the separate path | An election during a gateway's loss would bring back the old cost |
| | **Wait until the shard counts as isolated, and answer the other requests every 100 ms** | Chosen |

A waiting subscription has no goroutine, context or timer. The channel already had one heartbeat for all subscriptions. The resets of subscriptions that end together now share a write too.
The cache of editors grew from 131,072 to 524,288 entries, because a gateway of this workload has 217,000 subscriptions. Neither of these two was measured alone.

## Results

`peak-memberships --scale 0.5 --duration 43s`, alternately on 32 cores that also run the devices, with the data in memory. One of five gateways is killed, so 6,200 devices return.
"Before" is 994d456b, which has the subscriptions of 7b4767fc and the shorter set-up. "After" is 91a41d97. The whole run's p99 is higher than over 60 s, because the same faults are a larger share of it.

| | Before | After |
|---|---|---|
| Save p99 of the whole run, ms | 1,679, 688, 897 | 246, 393 *, 162 |
| Seconds outside the SLO after the gateway's kill | 4, 3, 3 | 1, 2 *, 1 |
| Save p99 in the second of the kill, ms | 3,211, 2,441, 2,589 | 1,163, 1,786 *, 885 |
| Median save in that second, ms | 342, 182, 260 | 121, 201 *, 93 |
| Slowest delivery, ms | 3,157, 2,766, 2,623 | 1,375, 2,144 *, 1,277 |
| Seconds outside the SLO after the metadata node's pause | 1, 1, 1 | 1, 1, 1 |

\* The processors of this run waited 631 s for their host, and those of the other five 1 to 30 s. It misses the target.

### Full scale

`peak-memberships --duration 30s` on a virtual machine with 32 cores, **one run each**, in the order B, A, C, D. One of eight gateways is killed. The run ends before the metadata node's pause, because its data must fit into memory.
C and D also have other speed work of that day, which lowered the servers' CPU time from 2.2 to 1.8 ms per save.

| | A: 994d456b | B: 91a41d97 | C: f1bb24f4 without the second semaphores | D: f1bb24f4 |
|---|--:|--:|--:|--:|
| Idle CPU time in the 5 s before the kill, % | 25 to 31 | 7 to 18 | 22 to 34 | 22 to 33 |
| Seconds outside the SLO after the kill | 6 | all 10 | 3 | 2 |
| Worst second's save p99, ms | 4,719 | 9,568 | 2,114 | 1,876 |
| Save p99 of the whole run, ms | 3,342 | 6,455 | 831 | 502 |
| Failed requests | 0 | 375 | 0 | 0 |

A also missed the SLO in its first seconds, which raises its p99. In B the host withheld up to 20% of the CPU time, the SLO was missed before the kill, and there were two elections.
The cluster did not recover within that run. I take that for a lack of idle cores, but have no profile of it.

**The whole run's p99 misses the SLO.** 7,500 returns need 13 core-seconds, and only 8 cores are idle, so the machine is full for 2 s. The median save of those two seconds took 175 and 121 ms in D.

## Where the time of a return goes

From the CPU profiles of one run at half scale on the new code. The counts of returns include the moves back to the restarted gateway, and are estimates for the devices and the metadata nodes.

| Work | CPU ms per device |
|---|--:|
| Device: connection, TLS and upgrade | 0.43 |
| Device: 30 requests | 0.08 |
| Gateway: TLS and upgrade | 0.47 |
| Gateway: 30 subscriptions | 0.24 |
| Metadata node: 60 lookups in Pebble | 0.47 |

So 6,200 devices need 10 core-seconds, and about 14 cores are idle. The least time is therefore 0.75 s, and the slowest 1% of that second's saves took 0.9 to 1.2 s on a quiet host.
The returning devices hold their own saves until the handshakes have ended. The pause of a metadata node costs one election, about 0.7 s for its shards, in both versions.

## Devices that stayed (T190)

A request that waits 250 ms is deferred, and its device then waits for a retry. After a mass reconnection that queue held thousands of returning devices at each gateway, and during it every retry got only the minimum limit.
Channels that arrive in a storm now use semaphores of their own for 20 s.

`reconnect --duration 25s`, alternately on 32 cores, with the data in memory. Its devices have one namespace each, so I attribute the difference to the semaphores and not to the batches.

| | 994d456b | 91a41d97 |
|---|---|---|
| Save p99 of the devices that stayed, ms | 5,308, 469, 512 | 438, 403, 391 |
| Their p99.9, ms | 7,045, 2,294, 1,262 | 1,901, 643, 664 |
| Seconds outside the SLO | 17, 9, 9 | 11, 9, 8 |
| Failed requests | 6,344, 0, 0 | 0, 0, 0 |
| Slowest delivery, ms | 4,916, 3,378, 3,334 | 3,513, 3,187, 2,736 |
| Time that the processors waited for their host, s | 134, 9, 2 | 55, 3, 1 |

**T190 stays open, and both targets are missed.** By an earlier profile, the 60,000 handshakes cost about 65 core-seconds for both ends. They fill the machine for about 3 s, during which the devices that stayed compete for the same cores.
About 50,000 saves wait meanwhile, and the cluster then needs 4 s at twice the usual rate to catch up. Slower handshakes would protect the devices that stayed, but P7 allows only 5 s for them.

## A stall of all shards

A gateway ended every stream when all its feeds were 1.5 s old, because it is then probably isolated. If every peer reports the same, it is not, and the streams now get the 3 s that one shard gets.
A longer stall still ends them, because heartbeats need a quorum (I8), and so does the account lease after 4 s. A frame that suspends a subscription would avoid that, and was not built: resubscribing now costs 0.8 ms per device, by the table above. This change was not measured.

## The set-up

Creating 1.6 million memberships took over 5 minutes. Each change of a member flushed the whole audit outbox of its shard, so with 77 concurrent requests per shard the control group could receive each event dozens of times.
Concurrent requests at one gateway now share a flush. The generator sends them to three gateways, since each further one repeats the events again.

| One run each | Members per second | Set-up |
|---|--:|---|
| Shared flushes, one gateway, 2,400 requests at once | 12,000 | 198 s at full scale |
| Three gateways, 4,200 at once | 17,000 | 63 s at half scale |
| The same, 7,200 at once | 20,000 | 112 s at full scale |

Each node then spends half a core on applying entries and a third on compactions, and a request waits 250 ms for about ten sequential rounds. I did not find which of those limits the rate.
With servers of 7b4767fc the generator keeps the old, low concurrency, and the set-up is as slow as before.

## What went wrong

The first run at full scale kept its data in memory on a machine with 62 GiB, and the kernel killed a load process. The processes alone need about 35 GiB.
