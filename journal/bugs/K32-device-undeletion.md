# K32: an undeletion with `--device` omitted a colleague's file

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** A file that was saved between two parts of the deletion stayed deleted.
- **Cause:** The fix of K24 set the plan's seq to the first part, so that save looked like a change that the plan would undo.
- **Fix:** The seq is the one before the last part.
- **Test:** `TestRestoreLeavesUnrelatedEntries`.
- **Cost:** None.
- **Later:** That code is gone. An undeletion [reverses exactly one commit](K24-deletion-in-several-commits.md).
