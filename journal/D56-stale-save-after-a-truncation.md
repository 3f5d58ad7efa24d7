# D56: a stale save passed as an append

**Found by.** An independent test of data loss on the devices.

**Symptom.** A colleague removed the last lines. A stale save brought them back, with no conflict.

**Cause.** Any save that started with the unread revision counted as an append.

**Fix.** Not if that revision is a nonempty proper prefix of the one that was read here.

**Test.** `TestSaveThatExtendsAnUnreadTruncationConflicts`.

**Rejected or failed.** Requiring the same inode misses saves in place. Comparing only sizes makes an append conflict after any edit that shortens the file.

**Cost.** One history request for each append to an unread revision. A real append after such a truncation conflicts. Members of packages, and bases more than 100 revisions back, are not checked.
