# B20: a conflict card previewed another file

- **Found by:** An independent test of the browser and access control.
- **Symptom:** After two directories were swapped during a reload, "Original" showed an unrelated file.
- **Cause:** The card combined the paths of one response with the seq of an earlier one.
- **Fix:** It looks up each version's path by file ID, at that version's revision.
- **Test:** `TestUndeletionAndConflicts`.
- **Cost:** Two more reads for each card.
