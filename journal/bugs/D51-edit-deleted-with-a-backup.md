# D51: an edit followed a backup rename, and was deleted with the backup

**Found by.** An independent test of data loss on the devices.

**Symptom.** After a save that lasted 6 s, a colleague's concurrent edit was only in the history, with no conflict.

**Cause.** The fix of D29 looked for an unread revision when the rename was committed. This one was downloaded later.

**Fix.** The client records the content that it renames. If the former path is in use again within 10 minutes, and the backup has other content that was neither read nor written here, its deletion is canceled and listed as a conflict.

**Test.** `TestEditThatFollowsABackupRenameIsNotDeletedUnread`.

## Across a restart

**Cause.** The record was in memory, as was that of a deleted or moved unread revision. A backup that was deleted while sync was stopped also counted as read.

**Fix.** Both records are written through to the state before the commit that they describe. A document that was renamed here and is missing at start-up keeps its base.
A record of another history links no conflict, because its file ID means nothing there.

**Test.** `TestBackupRenameIsRememberedAcrossARestart`, `TestDeletionOfAnUnreadRevisionIsRememberedAcrossARestart`.

**Rejected.** Writing the records at a clean stop misses a crash. The metadata record is encoded at each step, so it cannot hold a mass rename.
The server's history would need no new format, but costs a request for each deletion, and does not say what was read.

**Cost.** Version 4 of the sync state, and one write without an fsync for each such move or deletion.
