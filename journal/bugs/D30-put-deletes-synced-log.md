# D30: `get` and `put --base` deleted a log that sync had committed

**Found by.** An independent test of data loss through the clients.

**Cause.** Sync gives a database the revision of its log, so the log never counted as newer.

**Fix and test.** Those of [M25](M25-save-deletes-unseen-log.md): the save conflicts. `TestSyncProcess` has this case.
