# The namespace model on a key-value store

## Problem

The API reads a path as of any seq, pages a listing at one seq, and moves or deletes a directory in one operation. A directory
may hold a million files, and a shard applies commands on one goroutine, so anything proportional to a subtree stalls every namespace in the shard.

## Choices

Only the chosen layout was built; the alternatives below were rejected by counting key accesses. [namespace-apply-cost.md](namespace-apply-cost.md) has the measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Key of an entry | The full path: a directory move rewrites the subtree. | File ID, plus a link from (directory, folded name). |
| Old revisions | A seq suffix on every key: each lookup becomes a seek that Bloom filters cannot serve, and a current listing scans all history. Pebble snapshots: they do not survive a restart or exist on other replicas. | Current records under exact keys; a record moves to a history range when it is superseded. A creation writes no history. |
| Directory delete | A tombstone for each descendant. | One tombstone. A node exists only if its parent does, with the incarnation that the node recorded; undeleting a directory starts a new incarnation. A descendant's deletion seq is found by binary search when its history is read. |
| "Changed beneath it" | Scanning the subtree at delete. | Each commit writes its seq to every ancestor except the root, after all operations, so that a commit's own changes do not conflict with it. |
| Block lists | Always in the node: renaming a 100 GiB file would copy 58 MB. Always in pages: three more keys for each small save. | In the node up to 32 blocks, otherwise reference-counted contents and pages. |
| Expiry of idempotency records | An index by wall-clock time: one more write for each commit, and a leader whose clock is a week ahead would erase every record. | Two generations, advanced by an age that leaders count on monotonic clocks. Expiry is one range deletion. The price is up to 14 days of records and a second lookup. |
| Pins for a copy or restore | The gateway resolves the source itself: wrong when an earlier operation of the same commit moves the source. | A dry run of the same function returns the source contents. Apply refuses the commit if it would use content that was not pinned. |

Conflicts are recorded under the idempotency key. Without that, a create that waits in a paused gateway can succeed after its retry was refused and the other file was deleted,
although the device was told that nothing changed. The record omits the message text, so rewording a message does not make replicas of two releases diverge.

## What testing found

The reference model keeps a map by full path and copies it for each seq. 600 seeds of 150 steps agree on every verdict, on the tree and contents at every seq,
on a replay of the journal, on each file's history and on the set of referenced blocks. The first run found:

- A spurious conflict when deleting an undeleted directory: the subtree seq survived from the previous incarnation.
- A spurious conflict after purging an already deleted file, which marked its former ancestors as changed.
- A `purge` change can name a path that another file occupies by then. Readers must apply it by file ID; the manual now says so.

Rereading the code found three more: the page token of a subdirectory held a full path where a relative one was expected; every directory operation located every lock,
which allowed 16 million lookups in one commit; and a queue of large listings could delay the journal reads of lagging watchers.

## Feeds

Resuming by Raft index needs the applied index when a state machine is created, and indexes are sparse in events. The state instead counts batches that produced events.
The position is dense and equal on all replicas, so it indexes each replica's retained events directly.
On a simulated clock, a commit and its delivery complete within 3 s of isolating the leader in each of 480 failovers (60 runs of `TestFeedContinuesWithoutGapAfterLeaderFailovers`).
