# X242: the status was `healthy` after an incomplete restore

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `--allow-damage`, 9 of 20 files gave 500 without an alarm. After a failed restore, every read gave 503, and the status was `healthy`.
- **Cause.** A new history makes every partition suspect, but the first map of a repository restore has none. The status ignored the pending restore.
- **Fix.** The end of the restore makes every partition suspect, and a pending one is unhealthy, with the alarm `restore_pending`.
- **Tests.** `TestClusterIsUnhealthyUntilItsRestoreHasFinishedAndItsBlocksAreChecked`, and the script X242.
- **Cost.** A restored cluster is healthy only after one check of its indexes.
