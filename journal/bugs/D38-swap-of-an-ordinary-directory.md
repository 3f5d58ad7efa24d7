# D38: swapping a directory deleted an unread revision

**Found by.** An independent test of the sync client.

**Symptom.** A stale save through a temporary directory that is no known package gave no conflict.

**Cause.** Only the base of the deleted or moved entry was examined, and a directory has none.

**Fix.** Each unread document beneath it is remembered, and each entry that arrives at such a path is listed as its conflict.

**Test.** `TestSaveThatRemovesAnUnreadRevisionIsAConflictUnlessReloaded`; for the other side, `TestDeletionOfAnUnreadRevisionIsCommitted`.

**Cost.** One walk of each deleted or moved directory.
