# Concurrent failures, partial partitions and hung disks

## Method

Ten storage nodes in five domains, five metadata nodes and five gateways. Each gateway received 25 small `PUT`s per second without retries.
Six such clusters shared one 8-core VM and its disk, so the median save took 70 to 210 ms. 5a8c0aa and 804f088 ran alternately, three times.

## Saves stalled when two nodes failed

A partition had four writable nodes, so two failures left it waiting for `control.down_delay`, which starts again after a control election.

| Slowest save, s | Before | After | Change that applies |
|---|---|---|---|
| Two nodes killed | 4.7, 4.1, 4.1 | 0.7, 0.6, 1.0 | Two standbys |
| Two paused | 4.7, 4.8, 4.4 | 0.9, 0.7, 1.5 | Two standbys |
| Two paused, and the control leader | 7.2, 6.1, 5.6 | 1.3, 1.3, 2.3 | Two standbys; that node's shards also hold an election |
| Three killed | 4.2, 4.3, 4.2 | 0.8, 0.7, 1.3 | Early `down` |
| Three paused | 4.8, 4.8, 4.4 | 2.5, 1.8, 1.9 | Early `down` |

- **Two standbys** need no control group and change no safety rule. A restart now changes the version of a quarter more partitions, and a reconciliation or mark has one more peer.
  With three domains a partition has six standbys.
- **Early `down`** applies only while a partition is unwritable and other nodes can take its writes. A shorter `control.down_delay` for every node would flap under load.
- Rejected unbuilt: gateways that pick any live node. Reads, repair and the sweep would not know where the copy is.
- Rejected unbuilt: carrying the timers across an election. Followers receive no heartbeats, so they would have to be replicated.
- A second cause appeared on reading the costs: a silent node cost less than a suspect one, so a write never tried a healthy node that had recently been late.
  From the fifth hedge round it now tries every node.
- With two standbys a scripted simulation failed, because it expects the first standby to become the member. Ties in load now go to a standby, which also holds the newest blocks.

## Partial partition

Two domains were cut from two others, and the fifth reached all. Requests from 7 s after the cut, on the two gateways that could not reach the control leader:

| Outcome | Before | After |
|---|---|---|
| Saved | 17%, 12%, 13% | 60%, 54%, 78% |
| 503 from storage after 10 s | 43%, 36%, 44% | none |
| 503 after 0.25 s, because the shard's leader is on the other side | 40%, 52%, 43% | 40%, 46%, 22% |

Four causes were fixed together. The control leader marked the far side `down` and changed the partition versions, and those storage nodes refreshed their maps only from the leader.
The one standby was often on the wrong side. Writes never tried `down` nodes. A pin did not read from the `down` node that had just confirmed its block.
Saves on the far side still have a median of up to 260 ms, because an unreachable node is tried again every few seconds.

A gateway that reaches no three domains now refuses after 250 ms, once its requests have failed for 3 s.
Relaying commits through a follower would remove the remaining refusals. It was not built, because the device moves to another gateway.

## Hung disks

An fsync that never returns gives no error, so the node stayed `up`. A wrapper of the filesystem now times each call on storage and metadata nodes.
A periodic test write was rejected: it costs idle clusters an fsync per node, and misses a hang of one file. An idle node's hung disk is therefore found at its next write.
Reads are not timed. A node returns only after three timely test writes, or a disk with 70 s fsyncs would be `up` most of the time and never go `out`.
