# K30: an undeletion mixed directories that had one path

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** A package had members of two versions, and a file of another directory returned.
- **Cause:** The fix of K24 matched earlier parts by path.
- **Failed attempt:** Matching by the parent's file ID. A conflict copy that was discarded just before the deletion still returned.
- **Fix:** An undeletion [reverses exactly one commit](K24-deletion-in-several-commits.md).
- **Test:** `TestUndeletionReversesOneCommitAndReportsTheRest`, `TestRestoreLeavesUnrelatedEntries`, `TestUndeletionMixesNoVersions`.
