# K34: the deletion of a package member truncated an undeletion

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** After a slow `rm -r`, a member of a package or a database's log stayed deleted, with all files before it.
- **Cause:** Sync committed the member's deletion as a save of the package, and the search for the parts of a deletion stopped at a save.
- **Fix:** Sync [commits the whole deletion at once](K24-deletion-in-several-commits.md), so colleagues never receive the partial package either. The search is gone.
- **Test:** `TestSlowRecursiveDeletionIsOneCommit`.
- **Cost:** That of K24.
