# K14: an interrupted undeletion could not be repeated

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** After SIGINT, `restore DIRECTORY` said "not deleted", and the remaining files could not be restored by name.
- **Cause:** The command used only the Deleted listing, and the first commit removes the directory from it.
- **Fix:** `PlanUndelete` also reads the history of the path. For an existing directory it adds what is still deleted, and replaces nothing. The journal tells which
  entries were restored and then moved or deleted; those stay as they are.
- **Rejected:** Repeating a restore to the earlier seq, which would undo what users did since the interruption.
- **Test:** `TestHistoryCommands`.
- **Cost:** A repetition reads the journal since the deletion.
- **Remaining:** Until the command is repeated, `ls --deleted` does not list the remaining files.
