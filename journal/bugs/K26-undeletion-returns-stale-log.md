# K26: an undeletion returned a checkpointed log

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** SQLite applied it, and a table had 5 of 500 rows.
- **Cause:** The fix of K24 took each of the device's recent deletions for a part of the directory's. It assumed that returning more files is harmless.
- **Fix:** A deletion is no part if the device wrote to the tree afterwards, or anyone wrote to that database or package. Nor is that of a log that is older than its
  database.
- **Test:** `TestRestoreLeavesUnrelatedEntries`, `TestUndeletionMixesNoVersions`.
- **Cost:** If a device saves into a directory while it deletes it, the parts before that save stay in the Deleted listing.
- **Later:** That code is gone. An undeletion [reverses exactly one commit](K24-deletion-in-several-commits.md).
