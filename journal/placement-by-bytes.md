# Placement by bytes, and copy before the switch

## Problem

596f63c balanced partition counts with a default weight of 1. Repair retried for ever on a full disk beside empty ones. A drain of one of four nodes at 77% filled the others.
A new member took writes and pins at once, so during a rebalance an edit had to copy every block that the member still lacked.

## How large is a partition?

| Option | Result |
|---|---|
| Each node reports the size of each partition | Rejected: 65,536 numbers in heartbeats, for sizes that uniform hashes make nearly equal. |
| Used bytes of all nodes, divided by their memberships | Rejected: surplus copies raise it, and members that are still copying lower it. It errs most during a move, when it is needed. It remains the fallback while no member is complete. |
| Each node reports the total of its complete partitions | Chosen: two numbers. |

## Reservations

A stored reservation for each move needs rules for release, expiry and a change of leader. Instead each assignment reserves one partition: a node's peak usage is its used bytes
plus what its assignments still lack. The map and one heartbeat determine that. Its final usage leaves out what handoffs will free. Receiving is limited by the peak, and shedding follows the final usage;
with one figure for both, a node would keep shedding until its first handoff had freed space.

The limits are 85% for balance, 90% to start shedding, 95% for relief and 98% for repair. With a single limit, balance by weight moves a shed partition straight back.
In `TestSheddingFillsUnequalDisksOfEqualWeightAndNothingMovesBack`, disks of 1 to 4 units with equal weights reach 92% in all without overflowing one.

## Weights

Capacity in terabytes was the obvious default. In an upgraded cluster a new 22 TB disk would then have 22 times the weight of its equals. The weight is therefore relative to the median node's weight per byte.
It uses the filesystem's size, not its free space: the store opens only after the first table exists, and free space changes between two registrations.

## Moves

| Question | Options and choice |
|---|---|
| Is `incoming` a fourth role? | No. With three to five domains the only possible target is often a standby, and taking that role away would weaken writes. A move is independent of the roles, and only stops the target's handoff. |
| Does its start change the version? | No. Nothing that is acknowledged depends on the target, so gateways need no new map and the partition stays healthy. |
| What waits for reconciliation? | Only the switch. If the start waited, the planner would take partitions from whichever nodes had reconciled first, and move them again later. |
| How is a move cancelled? | When the balancer would make the opposite move. A cancelled drain thus needs no record of why a move began. |
| A full repair target | Its partitions get ordinary moves. An immediate replacement would also fire after a restart of a full cluster, when no member is `Complete`; the move also requires a missing copy. |

**A full cluster deadlocks under the obvious rules.** New nodes take saves as standbys. The full members cannot copy those blocks, so they never reconcile; no switch and no handoff then runs, and nobody gets space.
A switch and a former member's handoff therefore do not wait for a full member. I6 still holds for each block, because only those that all three members pin are dropped.

## Checks

`test/repairsim` has a mode with small disks, drains, changes of weight, and faults aimed at the source and target of a move. The copy on a node that is only incoming counts for nothing in its invariants.
It finds three deliberate defects: a switch before the copy (seed 0), a source that drops its copies at the switch (27), and a write that counts the incoming holder (36).
At first the existing random mode did not converge: it planned only after a fault, and a move needs a later plan. The leader now plans periodically, at 14 ms for 4,096 partitions, and so does the simulation.

Seed 20607 later ended with two surplus copies: a rebalance had waited for a repair, and began after the check for convergence. That check now plans first. Seeds 20000 to 21999 pass, 500 of them also with small disks.

[docs/operators/capacity.md](../docs/operators/capacity.md#filling-and-growing) has the figures from real filesystems. I expected the old placement to refuse saves early on unequal disks, but it also reached 96%, because standbys took the writes.
The difference is earlier: at 75% in all, ten of its 20 disks were full, and none is now. On the old code the edits during a rebalance copied 126 blocks, and repair to a full target had not finished after 70 s.

## Separate machines

One run: ten 1-core storage machines in five domains, with loop-mounted ext4 filesystems of 0.5 to 1.9 GiB; three 1-core voters; 6 shards and 256 partitions. Two gateways and the load shared 4 cores.
`tessera-bench fill --revisions 3130 --file-size 1048576` wrote 9.2 GiB of copies. Then `peak --scale 0.01` ran for 75 s, after a start that was 4.2 s late, within its warm-up.
It had 88.6 saves/s, a save p99 of 42.5 ms, a visible p99 of 196 ms, no error and no violation. The disks ended 78 to 85% full, at default weights.

The time on the machines ended before the other planned steps: destroy a machine, add one, drain a domain and run `fsck`. They [ran on one machine](growth-under-load.md) only.

## Limits

- Trash counts as space that will be freed. A disk that is full only of trash sheds nothing.
- A reservation uses today's partition size. A move is cancelled if growth pushes its target's peak above 98%.
- Standbys reserve nothing.
