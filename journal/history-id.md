# The history ID in the shard

## Problem

A forced recovery can discard commits, after which seqs are reused. Only gateways compared history IDs, with their cached maps.
A gateway that reached the recovered shard but not the control group accepted bases of the old history, and labelled new entries
and listings with the old ID.

## Options

| Option | Why not |
|---|---|
| A linearizable read of the map for each commit | Puts the control group on the save path |
| The shard adopts the newest ID that a gateway presents | The stale gateway can arrive first, and reuse seqs under the old ID |
| The recovery command tells each shard afterwards | The shard serves before that, and the command can crash |
| The leader compares with its own cached map | That can be stale too, and a restarted node has no map while the control group is down |
| **A replicated record, void in any other recovery epoch** | Chosen |

## Design

Each Raft entry carries the group's recovery epoch, and each request the gateway's history ID. Apply refuses a command unless both equal
the shard's record. A forced recovery thus voids the record at the moment that it takes effect, and a restore does not import it.
Reads and feeds make the same comparison after their read barrier.

The leader writes a new record from a linearizable read of the map that starts after it has read its epoch. The ID changes before any
shard is recovered, so that read cannot return the old one. Elections and restarts keep the record, and need no control group
(`TestNewLeaderCommitsWithoutTheControlGroup`).

IDs have no order, so a gateway cannot tell whether it or the shard is behind. It retries for 2 s, and answers 409 if its own map has
changed and otherwise 503. The cost for a commit is the ID in its Raft entry and one string comparison.

The tests cover the state machine across epochs, and a stale client against five real replicas. No multi-process test combines a forced
recovery with a partitioned gateway.
