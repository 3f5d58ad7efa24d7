# When a node is up

## Problem

In 596f63c a heartbeat made a node up and reset its timers, and the timers lived in the leader's memory. With a 10 s out delay and the control leader restarted every few seconds,
a dead node was still not out after 3 minutes. The same held for a node that was killed after each start, and for one whose advertised address served nothing.

## Down time across elections

| Option | Result |
|---|---|
| Store the time at which the node went down | Rejected: it compares the clocks of two leaders, and counts time in which no leader could hear the node. |
| Followers keep their own timers | Rejected: a rolling restart resets them all. |
| Commit the accumulated duration | Chosen. 120 checkpoints per out delay, so an election loses at most 5 s of 10 minutes. A checkpoint changes one node record and does not plan the table. Decreases wait for the batch of disk generations, every 30 s. |

Service cancels down time at a quarter of its rate. At the full rate, a node that is down half of the time would never be replaced.
A node that is out keeps half of the delay, or its next reboot would replace it again at once. My first version halved the counter in the function that finds changes.
The leader calls that function twice per commit, so the second call withdrew the verdict and no node went out; two existing tests caught it.

## Heartbeats without service

| Option | Result |
|---|---|
| Peers report failed writes | Rejected: an idle cluster reports nothing. |
| The leader calls the node | Rejected: one broken link of the leader would take out a good node, and a node that only the leader reaches would pass. |
| The leader has a peer call the node | Chosen. It keeps the last relay that succeeded, so each node costs two small calls per second and one connection. A failure needs two relays that agree. |

Restarts and failed probes share one rule: a node must serve for one down delay without interruption. One that has been up for three down delays without doing so gets a fault,
which only sustained service clears. One failure and restart take about two down delays, so a lower limit would mark ordinary restarts.
A node without a fault still comes up with its first heartbeat, so restarts are no slower than before.

## Mass failures

No node goes out, but a partition with one member up replaces one other member. It first replaces a node whose domain still runs, because the dead domain usually returns.
It waits 15 s, so that a cluster that is started as a whole moves nothing.

## A store that opens slowly

An upgrade of 44 million revisions on 14 machines, with an out delay of 5 s, showed that the probe rule was too strict. Storage nodes needed 42 to 64 s to build their indexes, failed their probes and went out.
The first four to open received everything: 1,016 partitions were degraded and 23 million blocks pending.

| Option | Result |
|---|---|
| Keep the node up while it opens | Rejected: writers would keep trying it, and its partitions would get no further standbys. |
| Let it go down, but stop its timers | Chosen. The grace also covers the probation after the store has opened, in which the last-copy rule would otherwise replace it within 1.25 s. |

The return of replaced nodes was wasteful too. A returning node displaced any member that was still copying, also in partitions where it had only been a standby.
With 4 of 15 nodes out and back before any copy, 70 partitions were copied for 185 replaced members. The table now records whom repair replaced, which gives 17.
