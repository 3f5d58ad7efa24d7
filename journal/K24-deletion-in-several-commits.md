# K24: an undeletion returned only the last part of a directory

- **Found by:** An independent test of failures that users of similar systems report.
- **Symptom:** After a recursive deletion that took 8 s in a synced directory, `restore` returned 14 of 40 files.
- **Cause:** The sync client commits the deletion in parts, and the restore used the state before the last one.
- **Fix:** The command and the browser also undo the deletions that the same device made beneath the directory before, back to a pause of more than a minute. Each entry
  returns in its last state.
- **Rejected:** Restoring the state before the first part, which would lose a colleague's save during the deletion.
- **Test:** `TestHistoryCommands`, `TestUndeletionAndConflicts`.
- **Cost:** The journal does not record intent, so a file that the same device deleted on purpose just before its directory returns too. Parts before a longer pause stay
  in the Deleted listing.
