# M25: after an unchanged upload, a database save deleted an unseen log

**Found by.** An independent test of the fix for [H2](H2-database-save-deletes-unseen-log.md).

**Symptom.** Ben uploaded `shots.db-wal`. Ana uploaded her unchanged `shots.db`, or renamed it, and then saved an edit. That deleted his log with no conflict.
The fix of [M26](M26-stale-log-of-invalid-database.md) also deleted an unrelated `NAME.wal`.

**Cause.** The shard took the base of a database as proof that the committer had seen every older log. It is not: `tessera get shots.db` downloads no log at all.

**Fix.** A commit deletes only what its operations name. One that would leave a non-empty log beside another version of its database conflicts.
Only the new content is classified, and the order of revisions does not matter. Raft entries of version 2 lack `Databases.refuses_stale_logs`, and replay by the old rule.

**Rejected.** Comparing the log with the last revision that changed the database's content. A log from that same commit can be just as unseen.

**Tests.** `TestDatabaseSaveNeverDeletesOrAdoptsAStaleLog`, which replaces the tests of H2, H4 and M26, and `TestCommitOfVersion2DeletesAStaleLog`.
Three cases of `TestSyncProcess` asserted the deletion, and now assert the conflict.

**Cost.** The uploader of a checkpointed database deletes the log itself, in that commit or before. The browser saves such an upload as a conflict copy.
An unrelated file that has the name of the database's log also conflicts, until it is renamed; the database engine would take it for its log too.
