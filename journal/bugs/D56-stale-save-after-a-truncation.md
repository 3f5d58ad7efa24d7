# D56: a stale save passed as an append

**Found by.** An independent test of data loss on the devices.

**Symptom.** A colleague removed the last lines. A stale save brought them back, with no conflict.

**Cause.** Any save that started with the unread revision counted as an append.

**Fix.** Not if the save has a new inode, and that revision is a nonempty proper prefix of the one that was read here.

**Test.** `TestSaveThatExtendsAnUnreadTruncationConflicts`.

**Rejected or failed.** Checking saves in place too caused S170. Comparing only sizes makes an append conflict after any edit that shortens the file.

**Cost.** One history request for each such save. Members of packages, and bases more than 100 revisions back, are not checked.

## In place, or after a restart

**Fix.** The save also conflicts if what it adds has the first or the last line that the colleague removed, blank lines aside. An edit of the old buffer keeps one of them, unless it changes both.
The check now precedes the one that advances the base, so reading the save back does not bypass it.

**Test.** `TestSaveInPlaceThatRestoresARemovedLineConflicts`; `TestAppendsAfterAnUnreadTruncationAreCommitted` for the other side.

**Rejected.** Counting events: a truncation and a write give the same two as an append in two writes.

**Cost.** One history request for each append to an unread revision, and a few blocks after a truncation. An append that repeats such a line is a conflict.

**Open, with no fix possible.** Let the base be `1 2`, and the revision `1`. A stale save of `1 x` and an append of `x` leave the same bytes, inode, timestamps and events. Refusing both was S170.

## Closed by [supersession marks](../supersession-marks.md)

The two histories remain indistinguishable, so each gets a mark, which loses nothing and leaves the append in place.
