# X401: a restored directory was merged into an unrelated one

- **Found by:** An independent test of the browser.
- **Symptom:** Restoring `Final` put its files into another directory that had been renamed to `Final`.
- **Cause:** The server's plan merges into any directory at the destination, so that an interrupted undeletion can be completed.
- **Fix:** The browser merges only into a directory all of whose files come from the deleted one, by ID or by path and content. Otherwise it refuses, as for a file.
- **Test:** `TestNothingIsReplacedOrMisfiledUnasked`.
- **Cost:** Both trees are listed when the destination is occupied.
