# B24: a restore into an existing directory failed at its first entry

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** Nothing was restored if that entry had been restored and moved.
- **Cause:** The first operation was taken for the directory, which cannot be skipped.
- **Fix:** It can be skipped if the directory exists.
- **Test:** `TestUndeletionMixesNoVersions`.
- **Cost:** None.
