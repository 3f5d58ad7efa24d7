# What a purge left readable

| Path | Before | Now |
|---|---|---|
| A new watch stream | Unmasked entries from the gateway's ring for up to 20 s | Tombstones |
| An open stream that lags | The same, and a page that it already held | Tombstones once the feed reports the purge |
| A download or `blocks/fetch` in progress | Continued at the reader's pace, to the end of its current page of 1,024 blocks | Ends at the next access check, within 2 s |
| A share link's download whose file was deleted or moved out of the link | Continued to the end | The same check ends it |
| Block cache, listings, history, new requests of a share link | Nothing: each asks the shard first | Unchanged |

## Options for the ring

| Option | Objection |
|---|---|
| Empty the ring when the feed delivers the purge | The acknowledgement can precede another gateway's feed |
| The purge waits for every gateway | A dead gateway blocks it |
| Mask the ring's entries in place | Readers use slices of the ring without a lock, and the masking rule would exist twice |
| **The linearizable read that opens a stream returns the seq of the last purge** | One integer, and no further round trip. Chosen, with the first option for open streams |

Emptying the ring does not suffice. A delayed feed could add the old entries afterwards, so the topic discards them on arrival. A page that was read before
the purge could be prepended afterwards, so each page records the last purge known before its read. `TestStreamsReceiveTombstonesAfterAPurge` has each schedule.

Bytes in socket buffers and on devices cannot be recalled. Paths remain in tombstones by design.

## A mistake, and what it uncovered

My first version advanced the topic to the purge ahead of the feed. One member's page then filled the ring with entries that followed another
member's removal, before the feed had closed that member's stream. Three older schedules did the same, through the head read at a feed reset or at a topic's
first subscription. A topic now skips only to a seq at or after which every subscriber was checked; `internal/gateway/fanout/removal_test.go` has all four.

## Emptying the ring broke P7

Chaos seed 111 at 2d6e8e2 had 21 late deliveries, of up to 6.1 s, while a gateway could receive but not send. Its feeds stayed confirmed, so heartbeats continued.
I first suspected a second election, then the SDK's 3 s hedge. The delivery counts per second fit another cause: after a purge, streams need a journal read, which
that gateway cannot make. A read times out after 3 s and closes its stream, but only eight run per namespace, and the timeout began when a read got its slot.
The ninth stream therefore waited 6 s. Any lagging stream could do this before; purges made it common.

A deadline that includes the queue would close healthy streams during a mass catch-up. Instead, one timeout closes every stream that was queued at that moment (fe2f68c).
`TestQueuedPageReadsEndWithTheFirstTimeoutInAOneWayPartition` failed before that. The logs do not record page reads, so the link to seed 111 is inferred.
The six seeds then had no violation, and the slowest delivery took 3.4 s.
