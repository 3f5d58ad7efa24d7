# H2: a database save deleted a colleague's newer log

**Found by.** An independent test of the unreleased work.

**Symptom.** Ben uploaded only `shots.db-wal`. Ana's save of `shots.db`, from the older base, succeeded and deleted his log with no conflict.

**Cause.** The [deletion of stale logs](../database-logs.md) checked the log's lock, but no base.

**Fix.** The base of a database covers only a log that is not newer than it. A newer log makes the commit conflict, until an operation writes or deletes that
log with its own base.

**Rejected.** Keeping a newer log silently, as release 596f63c does, pairs it with a database that it corrupts.

**Tests.** `TestDatabaseSaveDeletesOnlyTheLogOfItsBase`. A case of `TestSyncProcess` asserted the deletion of a newer log; its log now precedes the base.

**Cost.** A script that uploads a database and then its log must delete the log before the next version, or send both in one commit.

[M25](M25-save-deletes-unseen-log.md) later replaced the deletion with a conflict.
