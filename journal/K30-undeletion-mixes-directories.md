# K30: an undeletion mixed directories that had one path

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** A package had members of two versions, and a file of another directory returned.
- **Cause:** The fix of K24 matched earlier parts by path.
- **Fix:** A part's parent must be a restored directory, by file ID. The result also counts the entries that come from earlier parts.
- **Test:** `TestRestoreLeavesUnrelatedEntries`, `TestUndeletionMixesNoVersions`.
- **Remaining:** A conflict copy that the device discarded just before it deleted the directory returns as a conflict.
