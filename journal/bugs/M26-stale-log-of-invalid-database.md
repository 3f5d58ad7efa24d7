# M26: a database that replaced a lost or empty version kept the stale log

**Found by.** An independent test of the fix for [H4](H4-text-file-taken-for-database.md).

**Symptom.** The upload succeeded, and SQLite applied the old log to the new database.

**Cause.** A sibling counted as a log only if the replaced version was a readable database.

**Fix.** Otherwise the gateway reads the sibling's header, and the signature of a SQLite log counts too (`Databases.sqlite_log_content_ids`, version 2).
The `.wal` sibling of a new DuckDB version always counts.

**Test.** `TestDatabaseThatReplacesInvalidVersionHasNoStaleLog`.

**Cost.** One more proposal and block read in that case. An unrelated `NAME.wal` is deleted when a DuckDB database replaces `NAME`; it stays in the history.

[M25](M25-save-deletes-unseen-log.md) later replaced the deletion with a conflict.
