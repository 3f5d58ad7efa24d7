# A21: lock entries kept a purged file's size

**Found by.** An independent test of access control.

**Symptom.** After a purge, the journal's `lock` and `unlock` changes had the file's size.

**Cause.** Erasure finds entries through the file's revisions, and a lock is not a revision.

**Fix.** A journal read returns a tombstone for a lock change whose file is purged. That also covers earlier purges. The stored entry, and so a metadata backup,
keeps the size.

**Tests.** `TestPurgeMasksTheSizeInLockChanges`.

**Cost.** One lookup for each lock entry that precedes a purge.
