# D46: a database was replaced beside its ignored log

**Found by.** An independent test of the sync client.

**Symptom.** A read then applied the old log to the colleague's version. With `--only`, a save was committed beside the colleague's unseen log.

**Cause.** Groups were found only in the trees.

**Fix.** An omitted log with transactions keeps its database in use. A save is blocked while the server has a log that only this device excludes.

**Test.** `TestIgnoredLogKeepsItsDatabase`, `TestSaveOfADatabaseWhoseLogIsExcludedIsBlocked`.

**Cost.** Such a database waits until its log is checkpointed or included.
