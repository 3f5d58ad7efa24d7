# K45: a render in a sibling directory split a recursive deletion

- **Found by:** An independent test of the fix for [K24](K24-deletion-in-several-commits.md).
- **Symptom:** The undeletion returned 20 of 40 files, and reported two entries as left out.
- **Cause:** Any creation in the top-level directory ended the run of deletions. That rule was meant for programs that rotate files.
- **Fix:** Only the deletions in the directory that receives an entry leave the run. The report says that it counts whole directories.
- **Test:** `TestRenderInAnotherDirectoryDoesNotSplitARecursiveDeletion`.
- **Cost:** A program that continuously deletes in one directory and creates in another has its deletions delayed by 100 times `--delete-delay`.
