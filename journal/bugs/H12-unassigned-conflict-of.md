# H12: one save made all conflicts of a namespace unreadable

**Found by.** An independent test of restores.

**Symptom.** After a restore, a save whose `conflict_of` named a lost file succeeded, and `GET conflicts` then answered 500.

**Cause.** The shard took every ID up to the last one for assigned, but a new history skips a range.

**Fix.** The commit looks the ID up, and is refused like one with a future ID. A copy that version 2 accepted is listed like a conflict with a deletion.

**Test.** `TestConflictOfAnUnassignedIDIsRefusedOrListed`.

**Cost.** One lookup for each such operation, as an apply rule of version 3.
