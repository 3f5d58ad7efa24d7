# D51: an edit followed a backup rename, and was deleted with the backup

**Found by.** An independent test of data loss on the devices.

**Symptom.** After a save that lasted 6 s, a colleague's concurrent edit was only in the history, with no conflict.

**Cause.** The fix of D29 looked for an unread revision when the rename was committed. This one was downloaded later.

**Fix.** The client records the content that it renames. If the former path is in use again within 10 minutes, and the backup has other content that was neither read nor written here, its deletion is canceled and listed as a conflict.

**Test.** `TestEditThatFollowsABackupRenameIsNotDeletedUnread`.

**Cost.** The record is in memory, so a restart of the client during the save loses it.
