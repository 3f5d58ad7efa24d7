# K19: a restore dropped unresolved conflicts

- **Found by:** An independent test of the commands, the SDK and the HTTP API, and one of the browser.
- **Symptom:** An undeleted directory had both files but no conflict. A case-only rename was not reverted.
- **Cause:** An undeletion takes `conflict_of` from the operation, and no client sent it. The plan compared only folded names.
- **Fix:** The SDK and the browser send the earlier mark, and the plan renames an entry whose case differs. A move between namespaces had the same omission, and now marks
  the conflicts at the destination.
- **Test:** `TestHistoryCommands`, `TestUndeletionAndConflicts`.
- **Cost:** One more commit for each conflict in a move between namespaces.
