# S176: a transaction between a crash and the restart is a conflict

- **Found by:** An independent test of the fix for [S114](S114-unrecorded-stale-save.md).
- **Symptom:** After sync has crashed, a user edits a colleague's unread database and then queries it. The restart makes it a conflict copy. Nothing is lost.
- **Cause:** The query overwrites the atime that showed a read before the write.
- **Why it stays open:** A stale save that is read back leaves the same timestamps, and accepting that would replace the colleague's revision. A save by rename leaves no atime of the revision at all.
- **Test:** `test/repro/sync/S176-*`.

## Closed by [supersession marks](../supersession-marks.md)

A restart unpins every base, so the transaction is committed. It has a mark, because SQLite's change counter differs in each version.
