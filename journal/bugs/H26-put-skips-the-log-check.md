# H26: a put by ID skipped the check of database logs

**Found by** an independent test of the fix for [M42](M42-release-client-recreates-database.md).

**Symptom.** A program replaced a database with `keep_logs: false`, and a colleague's stale log stayed beside it.

**Cause.** The commit had the fields by which the gateway recognizes the 0.1.0 sync client.

**Fix.** A stated `keep_logs` always applies, and the SDK always states it. `parent_id` identifies that client only in a creation.

**Test.** `TestKeepLogsIsFalseUnlessStated`.

**Left.** A request that has exactly that client's shape, and no `keep_logs`, cannot be told from its requests.

The gateway no longer infers `keep_logs`: an absent value is false.
