# One cluster over three sites

## Problem

Placement knew only failure domains. With one domain per site, the loss of a site left two domains, so no save succeeded.
With a domain per rack, three copies or three of five voters could be in one site. Nothing told the operator which was the case.

## Where the guarantee lives

| Option | Result |
|---|---|
| Three copies in three sites as the write quorum | No save succeeds without a site, unless the quorum weakens during an outage. That is a second protocol |
| Any number of domains in a site, and "at most two copies in a site" in each quorum | Sites would enter the write quorum, pins, handoff, standby selection, `CountCopies`, `IsWritable` and fsck. Copies written before the labels, or before a correction, need a second kind of `Relabeled`. Not built |
| **At most two domains in a site, checked at registration** | Every component that counts domains is already right. Chosen |

The chosen rule costs the operator a coarser label: 20 racks become two domains. That loses little, because members in three sites are in three racks anyway.
Hedged, standby and substitute writes needed no change, and neither did the standbys: five writable domains include three outside any site.

Three voters are the exception, because two domains are a majority of them. The voter balancer separates them whenever a node is eligible. While a whole site is out, it still replaces the dead voter in another site, because such a group survives more failures than one with a dead voter.

## Preferring three sites

A block with two copies in the lost site has one left. Members in three sites avoid that, and give every gateway a local copy.

| Option | Result |
|---|---|
| A strict preference | The first node of a new site becomes a member of every partition, and so takes every write |
| **A factor of 2 on a node's load for each other member in its site** | That node gets twice the share of the others: `TestFirstNodeOfASiteTakesABoundedShare`. Equal sites get every partition in three sites, with each node within 10% of its share, from 12 to 402 nodes |

The factor is one comparison in the balancer, and voters use the same code with a larger factor. Each move lowers the product of all loads and factors, so moves end.
The preference starts only when every node has a site, because earlier moves could go to a node that turns out to be in the same site.

## Labels

- Before the finalization the leader ignores a site, and the node raises an alarm. Refusing the node was the first plan. But a leader of 0.2.0 ignores the field, so upgraded metadata nodes with `--site` would all have exited when leadership moved to one of them.
  For the same reason, a running node whose site conflicts at the finalization keeps running without it.
- A node does not inherit its domain's site. A stored inheritance would spread a typing error over the domain, with no way back.
- One check covers unlabelled nodes, drains, removals and relabelling: the nodes in service could survive any site's loss before, and could not afterwards. A node that is down is exempt, because its removal starts the repair.

## Status

The status runs `IsIncomplete` and `IsWritable` with the site's nodes absent, and counts the leader's actual voters. It is conservative: a standby that is down may hold the third copy of a hedged write, so one node that is down makes two sites `NO`.

Two seeded models run the real map edits and planner. One checks after each event that every block has a copy outside a site. The other adds disk losses and machines that change sites, and checks each claim of the status against the disks. Both passed 1,000 seeds.
The second found that the first status claimed survival for a partition whose block was already lost: the check had moved it from the suspects to the summary of losses.

## A voter in motion

Raft changes one voter at a time. Promoting first gives six voters, of which a site can have three. Removing first gives four, of which a site can have two.
The first version concluded that no order is safe, and documented a window of two Raft entries. In the simulation, the loss of that site after the promotion stopped the group (T121).

That holds only for a direct move. From two, two and one voters, an addition to the site with one gives two in each, and any removal is then safe.

| Option | Result |
|---|---|
| Joint consensus | It covers every layout, but restart recovery and forced recovery assume single changes. Not built |
| Intermediate voters in the cluster map | The control group would have to learn when each group has finished a step. Not built |
| **The leader plans the next step from its voters, the placement and the spare nodes** | It stores nothing, so a new leader continues. A move within a site takes two moves and two copies of the group. Chosen |

All 6,561 moves between the tolerant layouts of nine nodes are safe at each step. `TestGroupCommitsAfterTheLossOfASiteAtEachStepOfAVoterMove` loses each site after each step.
A group with a failed voter moves directly, because it has no tolerance to keep.

T122 stays open, and needs joint consensus: three voters in three sites have no safe single change, and neither does a move within a site of two if the third site has one domain.
To reproduce it, omit the spare in that test. No commit is lost, because a quorum of four or six voters includes one outside any site.

## Locality

- A gateway reads from the member in its site. A chain starts there and enters each site once.
- The hedge delay of writes and pins ignores replies from the gateway's own site. It is bounded by ten times the lower quartile of all replies, which local replies would set. From the code, not measured: above 30 ms between sites every write would then be hedged.
- Every gateway uses every shard, so no leader is near all of them. Leaders only avoid sites without a gateway.

## Measurements

All runs use `site-loss.json` on one 32-core machine, with one fault that lasts 10 s. No run had a failed save. Figures are seconds outside the SLO, counted for the whole run in the last two rows, and from the second of the fault in the others, which can omit one.

| Build | Scale | Fault | Seconds | Note |
|---|--:|---|--:|---|
| First | 0.3 | Pause | 2 | |
| First | 0.5 | Partition | 3 | No cost at the return |
| First | 0.5 | Kill | 5, 6 | p99 of 0.4 to 0.7 s from 3 s after the return |
| First | 0.5 | Pause | 6, 7, 10 | p99 of up to 2.7 s from 3 s after the return |
| First | 0.75 | Pause, with six gateways | 12 | 17 deliveries exceeded 5 s |
| First | 1 | Kill | | The run ended without a report; the cause was not recorded |
| First | 0.5 | Kill of only the gateway; storage nodes; metadata nodes | 3; 0; 1 | |
| Final | 0.5 | Kill | 3, 3, 6 | The host withheld half a core in the last |
| Final | 0.5 | Pause | 5, 5, 5 | |

Storage and Raft cost little. The loss is dominated by the 10,000 devices that reconnect, and after a pause by their heartbeat timeout.

The first guess for the cost of the return was the replacement of voters under the benchmark's `repair.out_delay` of 5 s. It stayed with 10 minutes, and with the data in memory.
Per-gateway counters showed that rebalancing starts 3 s after the return, and moved the channels with a request in progress first: the returned gateway served half of all saves with a fifth of the devices.
Only urgent shedding now uses that order. The final build also has the new admission controller and disk credit, so this change's own gain was not measured.

The late deliveries are the open bug T126. They recurred at scale 0.094 on four cores that other programs also used: 3,471 of 3.7 million deliveries took 5 to 6.3 s.
The recorded examples were devices of the paused gateway, which wait for the heartbeat timeout and then reconnect. That run lacked CPU time from its 20th second, in which the first site returned and other load rose, and 13% of its saves failed. It measures nothing else.

## The recorded history

`check-history --sites` kills, pauses, wipes and rolls back whole sites, and blocks the links between them. It also checks each `survives_loss` against the disks, and that the other sites answer every commit from 5 s after the fault.

- Five runs of 240 to 600 s, with seeds 1 to 5 and 861,000 requests, have no violation after two corrections of the checker. It had ignored the seq of a successful replay, and so matched another request whose content a purge had masked.
  And it did not know that `cp --revision` follows a moved directory whose history lists that seq, as `StatRevision` documents.
- The first form of the availability check required a commit in each namespace. It failed when the only writer of a quiet namespace kept choosing the paused gateway, so it now judges each attempt at the other gateways.
- An earlier run of seed 1, on a machine whose load average reached 170, got 129 replies of 503 from 9 s after one site's loss, and one reply of an isolated gateway took over 4 s. It recorded no reasons, and neither recurred.
  A group without a spare voter stops while any voter stalls, which would explain the first. That is not confirmed: voters are replaced at about the same time.
  Three more runs, one of them with seed 1, had no violation in 187,000 requests. One cut link did cause such replies (T123), but nothing shows that this run had one.
