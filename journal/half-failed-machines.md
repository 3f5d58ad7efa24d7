# Half-failed machines

## Problem

Leaders and gateways were replaced only when silent. With the new faults in `tessera-bench` (commit 8867e6d, one run of 16 s each at 900 saves/s, on a loaded machine),
a leader cut off from the gateways cost 17 s outside the SLO and 894 errors, a leader with 200 ms of link delay 17 s, and a gateway cut off from storage 17 s and 995 errors. No alarm named any of them.

## The measure

| Option | Result |
|---|---|
| Time real requests | Not built. A node that leads nothing gets no requests, so nothing says when it has recovered or who should succeed it. A hot shard's queue also looks like a slow node |
| Probe, and add the node's own disk wait | Chosen. A probe passes no shard queue. Apply time is the median over a node's groups, so one hot shard does not count |
| Median of the last five probes | First version (16f8840). It missed 10% packet loss: 18 s outside the SLO and no alarm |
| Third highest of the last fifteen | Chosen. It reacts to a step as fast, and finds a node that is slow a fifth of the time |

Three wrong guesses:

- A fixed factor of four did not survive overload. With 9,000 saves/s offered to four shared cores, nodes were demoted at 648 against 156 ms and 311 against 72 ms. The factor now grows by one for each 10 ms of the baseline.
  On separate machines, a fill at 314ec50 had demoted two of five nodes 20 times in 6 minutes (720 against 148 ms), for compaction stalls that hit each node in turn.
  A disk wait is therefore also compared with the others' recent peaks. The first stalls of such a series can still move leadership, because nothing tells them from a fault.
- I expected a peer's probe to wait behind the leader's Raft messages. It does not: those use the leader's outgoing connection, and the reply uses the peer's.
  Behind a saturated link the leader was found after 2.7 s, too late to keep gateways from closing their streams (5 s outside the SLO). Adding the node's own shortest round trip to its delay gave 1 s.
- A finished fsync first counted for a second. On an idle node one slow fsync then made five slow samples. It now counts for as long as it took.

That was not enough. A later fill, with all five nodes at 70 to 92% CPU, still named three of them at once (653 against 30 ms): the median of the four others was a fast node.
Peaks are now compared with their upper quartile, so three slow disks of five demote none. Nodes also report their CPU use, and among saturated nodes a delay must last 3 s.
The price is that a slow disk in a saturated cluster is found 2.5 s later. CPU use of the machine was rejected as the signal, because unrelated load would hide real faults.

Gateways and metadata nodes are separate majorities. In a common one, two gateways could not outvote four peers that reach the leader well.

## Moving leadership

The leader cannot decide, because it does not hear the gateways that are cut off from it. Callers therefore attach their complaints to their probes of every node.

| Option | Result |
|---|---|
| A follower asks the leader for a transfer (16f8840) | Works for delay, duty cycles and cuts. The leader's answer waits behind its backlog on a saturated link, and one follower's wrong opinion is enough |
| Followers that have demoted the leader waive its lease in a PreVote | Chosen. It needs nothing from the leader, needs a quorum, and changes no rule of Raft |

Under load the first version of the election won its PreVote and lost its vote, because the leader's entries kept reaching the voters. The simulation showed the extra term.
Followers now drop the leader's messages for the 200 ms of a campaign.

Behind a real link of 2 Mbit/s, one group of five took 2.1 s where the others took 0.2 s. The followers' logs differ there, so the first successor can lose its PreVote.
By then all of them have forgotten the leader, and the turns stop until its next message. A follower with a longer log than the candidate's now campaigns at the next tick.

## Forwarding and moving, each alone

Three runs each at 8f458c7, at 600 saves/s on eight quiet cores, with `scripts/run-fault-rows bin INDEX -- --scale 2 --set SETTING=false`. Seconds outside the SLO, of a fault of 16 s:

| Fault of the busiest leader | Forwarding alone | Moves alone |
|---|--:|--:|
| Cut off from all gateways | 1, 1, 1 | 1, 1, 2 |
| Link delay of 200 ms | 17, 17, 17 | 1, 1, 1 |
| Stopped for 500 ms of every 600 | 16, 16, 16 | 1, 1, 1 |

Without moves, the delayed leader's p99 reached 3.6 s, and one run had six deliveries later than 5 s.
Writes of the control group are forwarded too. A relay holds the authority's key, so they use a method that refuses changes of the map.

Moves cover every fault of the leader. Forwarding stays for what moves must ignore: a cut between the leader and a minority of the gateways.
`TestGatewayThatIsCutOffFromTheLeadersSavesAndRevokes` has that case. Both are on. The setting `gateway.use_relays` existed only for this comparison.

## Gateways

A gateway compares its round trip to five storage nodes and to the metadata nodes with what its peers report. Refusing requests whenever the metadata nodes find a gateway slow
was rejected: a client that knows one gateway would lose it after every hiccup. A slow gateway asks its devices to move instead, and refuses only when it reaches no storage node.
Moving an eighth of the channels per tick left 5 s outside the SLO for a duty cycle and 6 s with 8 failed saves for a slow link; moving all of them when the peers are idle left 2 s for each (single runs, loaded machine).
Without its load such a gateway no longer looks slow, so it raises the alarm itself.

A gateway sees a shared outage before its peers' replies show it. It waits 0.9 s before it calls itself cut off; otherwise every gateway would briefly stop being ready.

### Probes were not enough

Eight cores ran the cluster and 600 saves/s. Seconds outside the SLO, and the worst second's p99:

| Fault of a gateway | Probes alone, two clusters per machine | With write times and repeated requests, one cluster |
|---|---|---|
| Link of 10 Mbit/s | 2 to 4 s; 4.7 to 7.8 s | 2 s; 1.1 to 1.8 s |
| Cut off from storage | 3 s; 2.0 to 2.5 s | 2 s; 1.3 to 1.7 s |

The columns differ in load too, and the two changes were not measured apart.

- **Write times.** The mean follows from Little's law, so writes that never end count, and it costs two short locks per save. Commits are not timed, because a hot shard would look like a slow gateway.
  A gateway uses its lowest of three intervals and its peers their highest, so that a stall that all share is never seen by one first. A peer with few writes is no evidence; otherwise devices would alternate between a busy and an empty gateway.
- **Repeated requests.** A device that had moved still waited for its requests at the old gateway, behind the whole backlog. It now closes that channel first and repeats them, as after a silence.
- **Order.** On separate machines the cut still cost 4 s: 1,400 devices moved at once, and the waiting saves queued behind the handshakes of idle watchers.
  Such a gateway still delivers entries, so it now asks a device when that sends a request, and the idle ones at 300 a second.
- A gateway that runs for 100 ms of each second could decide before it had recorded its last stall. Recording it first took that row from 3 to 4 s to 3 s.

### Healthy gateways shed their devices

On 400 storage nodes at 18,000 saves/s, with no injected fault and 30 to 50% idle CPU, at least 13 of 16 equal gateways sent their devices away, up to six at a time.
The others then carried 1.5 times the load and missed the SLO. The reported delays were 79 to 182 ms.
Gateways shared the metadata nodes' threshold of 75 ms, and a link's round trip counts three times, so 25 ms of queueing was enough.

Moving thousands of devices costs more than an election. The threshold is now 200 ms, and each peer in its backoff adds 75 ms, so one move makes the next less likely.
A fixed limit on the number of gateways that may shed was rejected, because false alarms would then keep devices on a failed one. The run on 400 nodes preceded this change. [A limit followed](shedding-cascade.md).

### Whose fault is a 503?

A device left its gateway at the second 503, and a watcher at the first. During a shard's outage its devices therefore moved every 2 s.

| Option | Verdict |
|---|---|
| Never move after a 503 | Strands devices on the minority side of a partition |
| Mark each problem document | Errors arise in many places, and most are constants |
| Compare with three sampled peers | All three can be on the same side of a partition |
| **Every gateway reports the backends that it lacks, and a channel frame says when all lack the same** | Chosen. If any gateway does not answer, devices move as before, so availability cannot fall |

### Rolling restarts

A stopping gateway asked 5,000 devices a second to move. With 4,000 devices on eight cores, restarting four gateways cost 2 to 6 s in four runs; at 300 a second it cost 0 s in six.
Rebalancing began at a quarter above the mean, among channels older than a minute, and devices chose at random. Among 24 gateways an empty one raises the others by only 4%, so it never began.
It now also begins when a peer is a tenth below the mean, and names that peer. A gateway that was slow gets no devices for a time, because it looks healthy without them.

That time was first a fixed 2 minutes, and a peer without writes counted against the majority. One run on three small gateways showed both mistakes. A slow link emptied the first gateway (5 s outside the SLO).
When the second was cut off 30 s later, it was found only by its probes, and the third ended with 4,500 of 6,000 devices on two cores: 13 s outside the SLO, and 19 failed saves.
Peers without writes are now left out, and the backoff starts at 30 s and doubles. That sequence was not run again.

## Listings

Only a continuation page belongs to a long listing for certain, so only those wait in the gateway's lane. A slot is given up after 0.5 s, which covers slow readers and failed shards with one rule.

With 200 listing devices and `GOMAXPROCS=4`, other users' worst p99 was 424 ms with 13 s outside the SLO at 56286ba, and 58 ms with 0 s at 560be72.
These are single runs on a loaded machine, and the device channel landed between them, so the limits' own share of the gain is not known.

## Cost and stability

An idle cluster of 8 gateways, 5 metadata nodes and 10 storage nodes used 0.39 cores at 8867e6d and 0.57 at 560be72 (one run each, loaded machine).
That is 1% of the release's 16.6 cores at `peak`. There was no alternating comparison on `peak` itself.
At 560be72, 9,000 saves/s offered to six shared cores (5,028 acknowledged) caused no election, and neither did `hot-folder.json`.

## Earlier figures

The table in docs/operators/slow-nodes.md is from 65f9c30. Before it, the median and worst seconds outside the SLO were these, mostly at 600 saves/s where the current ones are at 450:

| Index | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 2,5 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 1, 2 | 0, 0 | 1, 1 | 3, 5 | 2, 4 | 1, 1 | 1, 2 | 3, 3 | 2, 2 | 3, 14 | 1, 2 | 3, 3 | 0, 1 | 0, 0 | 0, 0 |

They are from 1799bfb, and from 560be72 for indexes 8, 9, 10 and 12, at 450 saves/s. Both precede the comparison with recent disk stalls (304a2cb).
One run of indexes 1, 3 and 4 at 304a2cb, on the loaded machine, had 10 to 11 s outside the SLO in all three clusters, with alarms after the usual 6 s.
The load average was then about 105 on 32 cores. A second run, at about 120, had 2, 3 and 5 s, and up to 9 elections where 3 were needed: a starved machine demotes healthy nodes too.
