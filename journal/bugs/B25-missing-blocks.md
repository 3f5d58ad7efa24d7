# B25: a garbage collection failed a browser upload

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** The commit was refused with `missing_blocks`.
- **Cause:** The block upload that fixed B14 had no retry for it.
- **Fix:** The page uploads the file again.
- **Test:** `TestBlockUploadsShareThreeRequestsAndRepeatMissingBlocks`.
- **Cost:** It sends every block again, not only the missing ones.
