# D56: a stale save passed as an append

**Found by.** An independent test of data loss on the devices.

**Symptom.** A colleague removed the last lines. A stale save brought them back, with no conflict.

**Cause.** Any save that started with the unread revision counted as an append.

**Fix.** Not if the save has a new inode, and that revision is a nonempty proper prefix of the one that was read here.

**Test.** `TestSaveThatExtendsAnUnreadTruncationConflicts`.

**Rejected or failed.** Checking saves in place too caused S170. Comparing only sizes makes an append conflict after any edit that shortens the file.

**Cost.** One history request for each such save. Members of packages, and bases more than 100 revisions back, are not checked.

**Open.** A stale save in place, or after a restart of the client, still passes. Rewriting a file and appending to it leave the same bytes and inode, and the kernel merges their events.
