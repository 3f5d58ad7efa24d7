# K28: `restore --device` undid a colleague's work after a rename

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** The colleague's edit was reverted and a new file deleted.
- **Cause:** After the fix of K9 the plan had current paths, and the other devices' changes had those before the rename.
- **Fix:** The recorded paths follow the device's moves.
- **Test:** `TestRestoreLeavesUnrelatedEntries`.
- **Cost:** None.
