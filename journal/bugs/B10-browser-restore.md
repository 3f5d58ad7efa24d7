# B10: restores in the browser failed or had no effect

- **Found by:** A test of everyday use of the release.
- **Symptom:** A directory could not be restored after one of its files, or above 4,096 entries. Restoring the revision before a move said "Restored" and changed nothing.
- **Cause:** The page sent one commit by file ID, whatever was at the path.
- **Fix:** An existing directory receives the missing entries, and a large one takes several commits. A reused file name and a revision with the current content are
  refused with the reason and the next step.
- **Test:** `TestUndeletionAndConflicts`.
- **Cost:** If the tab closes during a restore of more than 4,096 entries, only `tessera restore` completes it.
