# K29: a replaced file's revision gave another file

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** `get`, `cp` and `restore` used the file that had taken the name.
- **Cause:** The fix of K9 always preferred the current file.
- **Fix:** The file that was at the path wins if the seq is its revision and not one of the current file.
- **Test:** `TestRestoreLeavesUnrelatedEntries`.
- **Cost:** One more read.
