# Feeds that carry only watched namespaces

## Problem

Every gateway received every entry, so metadata egress was the commit rate times the number of gateways. A `home` namespace of `peak` has two devices,
and so concerns at most 2 of 24 gateways. A filter must not open a gap between the head that a new watcher reads and the first entry that the feed sends.

## Options

| Option | Verdict |
|---|---|
| Reopen the feed with the new set at each change | One mechanism, but each new namespace costs a read barrier and the whole set |
| Filter everything, removals too | A removal just before the confirmation would need its own proof. Removals and purges are rare |
| **Send changes beside the open feed; filter entries only** | Chosen |

A gateway adds the namespace, waits for the reply, and then reads head and membership linearizably. Whatever the replica filtered out was applied before
its reply, so the head includes it. If the reply does not come, the feed is reopened with the whole set. That confirms too, because a feed resumes
at a position that any later read observes.

## The trap

A topic used to take its position from the first entry that arrived. With a filter, an entry can still be in transit from before the namespace was removed
and added again, and its successors filtered out. Watchers would then have waited for the next commit. Only a head that was read after the confirmation
initializes a topic now (`TestEntriesThatTheFeedFilteredOutBeforeItsConfirmationAreDelivered`).

## Gain

Not measured alone. Receiving the filtered feeds is 1.1% of a gateway's profile with three gateways, so one machine cannot show it. By arithmetic,
`peak` on 24 gateways sends 7.4 copies of an entry instead of 24. Opening the first watch of a namespace takes one more round trip.
