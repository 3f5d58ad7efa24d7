# S172: a read during a stale package save let it delete a colleague's member

- **Found by:** An independent test of the fix for [S135](S135-write-before-the-read-of-a-package.md).
- **Symptom:** An application wrote its index, read an unchanged file, and deleted the colleague's index, without a conflict.
- **Cause:** A read of any member exempted later deletions.
- **Fix:** After a write, only a read of a member that the unread revision has changed does.
- **Test:** `TestDeletionInAPackageIsStaleOnlyBeforeTheRead`.
- **Cost:** Those members are not stored, so after a restart the case of S135 gives a conflict copy again.
