# X541: a repeated restore ignored `--storage-nodes`

- **Found by** an independent test of the operator's tools.
- **How it showed.** A restore that expected more storage nodes than existed waited without end, also when it was repeated with the right number.
- **Cause.** Only the first map stored the number.
- **Fix.** A repetition lowers it while the map has no partition table.
- **Tests.** `TestRestoreCanOnlyLowerTheExpectedStorageNodes`, and the script X541.
- **Cost.** None.
