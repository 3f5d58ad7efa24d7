# K22: `resolve --keep copy` left other content at the name

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** With the original deleted and a new file at its name, the command reported success and changed neither file.
- **Cause:** Without an original, `copy` was treated as `both`. The browser did the same.
- **Fix:** The copy and its logs take the original's name. The commit conflicts if the name is in use, and the conflict stays listed.
- **Test:** `TestHistoryCommands`, `TestUndeletionAndConflicts`.
- **Cost:** None.
