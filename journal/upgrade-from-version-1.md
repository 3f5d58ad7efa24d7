# Upgrading from version 1

## Problem

The fixture shows that old files open. It does not show what the old programs do with a new cluster, or what a mixed cluster does.
So I ran the programs of 596f63c against this code, on one loaded machine.

## What I ran

| Check | Result |
|---|---|
| 1,503 files written by the release; all nodes killed; 14 new starts killed after 20 ms to 4 s | Every file equal, `fsck` clean. The index was too small to be flushed, so no kill hit a run or manifest |
| Two synced directories, each with 11 new clients killed after 20 to 400 ms | Only the four edits were committed, with no conflict |
| An old sync client that runs through the upgrade | Converges |
| An old backup, restored by new nodes on version 1 storage directories | Every file equal |
| The four removed settings, stored | A warning |
| The release on 9 upgraded data directories and a synced one | Exits with 1, and no byte changes |
| One storage node and then five metadata nodes upgraded one at a time | Saves stop at the third metadata node. All 4 acknowledged saves survive |
| The release's `test/sync`, `test/e2e` and `test/httpapi`, with its CLI and SDK, on upgraded clusters | 4 tests fail. Each sends a field, parameter or body that the release's `openapi.yaml` does not define |

My first two attempts at the last row only hung: the old harness bootstraps over RPC. It now bootstraps with the old program and restarts with the new one.

## Decisions

**The backup file stays at version 1.** I first raised it, because it holds states of version 2. But the old `cluster backup` verifies what it downloads,
so a scheduled backup with the old CLI would have failed after the upgrade. The old `cluster restore` already stops, with
"shard state has format version 2", and it writes only to empty nodes.

**A server answers a frame of another version before it closes.** The dialing node saw only EOF, and one metadata node logged 5,800 lines in 50 s.
An old node now prints both versions, and a new one logs a refusal once per second.

**Status goes through relays.** A gateway that could not reach one metadata node reported `no_quorum` for that node's groups.
Believing the followers' view of their leader would need no further call, but a follower's view outlives a dead leader, and only the leader knows the current voters and the node reports.
So the survey asks through the other nodes after 250 ms, with the forwarding that saves use. Recovery keeps the direct survey, because it then calls each node itself.

**The fixture must not age.** Version 2 deletes the IDs of audit events after 8 days, so the fixture's check for a duplicate event would have begun to fail then.
That event now has a time far ahead, and the check first expires the records of the next year.

## Fuzzing

`FuzzSegmentIndex` failed after 28 s: an index with a valid checksum could assign a page to another group. A page's own group and replica are now compared with the index.
