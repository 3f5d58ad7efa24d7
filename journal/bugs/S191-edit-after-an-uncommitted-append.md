# S191: an edit after an uncommitted append is a conflict

**Found by.** An independent test of the fixes for S114 and S135.

**Symptom.** A user appends to an unread revision, and edits it before the append is committed. The result is a conflict copy. Nothing is lost.
In a package, this needs a restart of sync between the append to one file and the commit of an edit of another.

**Cause.** A write that precedes the first read is accepted only if the bytes show an append, and the edit has changed them.

**Why it stays open.** `echo stale > f; sed -i … f` has the same events, and can leave the same bytes. It must conflict. Only the bytes between the two steps would tell, and they are gone before the settle delay ends.
Hashing them at a clean stop would delay it by the size of the file. For a package, the order of reads and writes could be stored; that was not built.

**Test.** `test/repro/sync/S191-*`.

## Closed by [supersession marks](../supersession-marks.md)

Any read unpins the base, whatever was written before it. The edit is clean or has a mark.
