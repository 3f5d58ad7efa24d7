# K14: an interrupted undeletion could not be repeated

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** After SIGINT, `restore DIRECTORY` said "not deleted", and the remaining files could not be restored by name.
- **Cause:** The command used only the Deleted listing, and the first commit removes the directory from it.
- **Fix:** `PlanUndelete` also reads the history of the path. For an existing directory it adds what is still deleted, and replaces nothing. The journal tells which
  entries were restored and then moved or deleted; those stay as they are.
- **Rejected:** Repeating a restore to the earlier seq, which would undo what users did since the interruption.
- **Test:** `TestHistoryCommands`.

## The listing

`ls --deleted` still omitted the remaining files, because a deleted directory stands for its descendants and its undeletion removed its key.

- **Fix:** The key stays while a former child is still deleted, and the listing shows those children. It holds the first such name, which each undeletion advances.
  That works for every client, and the server now [plans the remainder](K24-deletion-in-several-commits.md) without reading the journal.
- **Rejected:** A key for each child, which one commit cannot write for a large directory. Keeping the key for ever, which makes each listing read every restored tree.
- **Test:** `TestInterruptedUndeletionListsAndPlansExactlyItsRemainder`. `TestHistoryAndDeletedListingFollowDeletedDirectories` asserted the omission.
- **Cost:** An apply rule of version 3, with two more lookups for each undeleted entry. Directories that an earlier version undeleted have no such key.
