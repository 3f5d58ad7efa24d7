# K42: unrelated deletions delayed the save of a database or package

- **Found by:** An independent test of the fix for [K24](K24-deletion-in-several-commits.md).
- **Symptom:** A checkpoint was not committed while photos were being deleted in the same top-level directory.
- **Cause:** The deletion of its log waited for the later deletions, and a unit is committed whole.
- **Fix:** A deletion in a unit that has new content is part of a save, and has only its own delay.
- **Test:** `TestUnrelatedDeletionsDoNotDelayASave`.
- **Cost:** None.
