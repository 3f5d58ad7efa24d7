# S35: a detected restore still reverted entries

**Found by.** An independent test of the sync client.

**Symptom.** Uncommitted versions, symlinks, files with over 1,000 revisions, and deleted or renamed entries were committed from a backup.

**Cause.** Only files found in the first page of their history were undone.

**Fix.** The whole history is searched. After a restore, any other edit loses its base and becomes a conflict copy. An entry that the server lacks, and that is older than the previous run, is uploaded under a conflict name.

**Test.** `TestRestoredBackupChangesNoEntryOnTheServer`; `TestWorkAfterACopyToAnotherDiskIsNoConflict` for the other side.

**Cost.** The state gains `stop_time` and `restored_entries`. Real edits that were made between the restore and the start become conflict copies too.
