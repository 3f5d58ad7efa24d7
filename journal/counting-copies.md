# Counting copies instead of live members

## Problem

Destroy two members of a partition and stop the third with its disk intact. All three go out, their replacements reconcile with each other, and 596f63c reports `healthy`.
`node remove` of the third then needs no `--force`, and the node is refused from then on. A reconciliation skipped holders that were down, and its completion cleared the list of
unmerged holders whatever it had skipped. A node that returned with an empty disk looked the same as one that had restarted.

## Options

| Option | Result |
|---|---|
| A member reports only after it has merged every holder | Rejected: one destroyed node would block every report until an operator removed it. |
| Count absent nodes | Rejected: with three domains a member has two standbys in its own domain, so one dead rack would make every partition incomplete. |
| Count the domains of absent disks | Chosen. A write set spans three domains, so absent disks in fewer cannot hold all its copies. |
| Store `incomplete` as a flag | Rejected: it follows from `Unmerged`, `Lost` and the node states, and a stored flag would change the table at every change of liveness. |
| Stop counting a standby that was already down at the last reconciliation | Designed, then dropped. I assumed that gateways write only to nodes that are up. `getWriteCost` uses a down node as a last resort, so it can still receive a block. |

So a partition with a standby that is down is not healthy either; it counts as reconciling until the standby is back or out.

A removed node stays in `Unmerged` but leaves `FormerMembers`: nothing calls it, and it still counts as absent. `node import` makes it a former member of every partition,
which also covers disks that 596f63c removed without a record. The ordinary handoff does the rest, so import has no data path of its own.

A report and the return of a node can share one map version. The report was made without that node, so the node counts as absent for it.

## Checks

`test/repairsim` now checks at every step that a healthy partition has three live copies of each acknowledged block, and that one which is not incomplete has one.
A second mode loses any number of disks, and removes and imports intact ones. Of 300 seeds, 172 fail if lost disks are not reported, and 28 if health counts live members.
With the first mode's 2 to 13 distinct blocks, the second defect failed 0 or 1 of 300, because a later save restored each lost block; this mode uses 60.

Seeds 6590, 9228, 10446 and 11207 of the first mode did not converge at first. A former member that was wrongly down reported that it was empty, which ended `incomplete`
without a new version, so no reconciliation followed to clear the lost disks. That report now clears them too.

A node raises its generation only after it has registered and accepted its segments' format. Recording that value with the next batch hid a rollback across a restart
for 30 s, and `TestEmptyAndOldDisksDoNotCountAsCopies` failed 8 of 8. The first generation of a process is now recorded at once.

## Saves in progress

The automatic fsck sees only referenced blocks. A save between its pins and its commit, whose three disks were lost, committed into a partition that had been declared healthy.
The simulation had hidden this: it modelled the check, and only between saves. It now runs the real monitor at any time.

| Option | Verdict |
|---|---|
| Wait for a request timeout | A clock would decide what is safe |
| The gateway compares partition versions after its commit | Its map can be stale, and it can crash first |
| A second fence in the shards, on map versions | A new field in every commit |
| GC's fence | Chosen. Pins above a partition's `StampEpoch` were made at its current version, so a check counts only behind a higher fence |

The monitor begins an epoch only after a check has found nothing missing, and then checks again. Fencing first would save that check, but a partition with lost blocks
would begin an epoch at each restart of a holder, and each postpones the periodic cycle. `PinExpiryCount` keeps these epochs from shortening the grace period.

## Deleted segment files

Status said `healthy` until a node's rolling check of 256 files a second had reached a deleted file, and its next heartbeat was committed: 3 s in a test, minutes with 82,000 segments.
inotify and an immediate heartbeat would only shorten that. Instead, a survey that would say `healthy` has the leader ask every storage node. A node compares its directory's
modification time, lists the directory if that changed, and returns its disk ID, which must be the map's. A node that does not answer within 2 s is named, and the cluster is not healthy.

## Limits

- A disk that is replaced during the upgrade from 596f63c has no recorded ID, so its loss is found only by [a check](bugs/U4-empty-disks-at-the-upgrade.md).
- The second copy that a mass failure allows avoids full nodes, but reserves no space.
