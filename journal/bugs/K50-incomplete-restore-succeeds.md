# K50: an undeletion that left out entries exited with 0

- **Found by:** A review of the fix for M60.
- **Symptom:** A script could not tell that files had stayed deleted.
- **Cause:** Only a plan without any change was an error.
- **Fix:** The command makes the other changes, prints its result, and exits with 3. Entries that were deleted before their directory are no omission, nor are those that `--device` keeps.
- **Test:** `TestUndeletionOfAFileReportsACompanionThatStaysDeleted`, which expected 0.
- **Cost:** Scripts that accept a partial result must accept that status.
