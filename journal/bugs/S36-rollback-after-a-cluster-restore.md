# S36: a lagging device undid a rollback

**Found by.** An independent test of the sync client.

**Symptom.** After a cluster restore, an idle device committed v2 over a rollback to v1.

**Cause.** A rollback has the content and mtime of an ancestor.

**Fix.** If the local version is in the server's history, and was replaced later than any revision that this device knew, the server wins. Both times are the cluster's.

**Test.** `TestRollbackSurvivesANewHistory`.

**Rejected or failed.** Asking the history first would undo a rollback that the restore has lost. The test has both cases.

**Cost.** The state gains `cursor_time` and `former_cursor_time`.
