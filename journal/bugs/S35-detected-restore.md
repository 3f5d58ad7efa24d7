# S35: a detected restore still reverted entries

**Found by.** An independent test of the sync client.

**Symptom.** Uncommitted versions, symlinks, files with over 1,000 revisions, and deleted or renamed entries were committed from a backup.

**Cause.** Only files found in the first page of their history were undone.

**Fix.** The whole history is searched. After a restore, any other edit loses its base and becomes a conflict copy. An entry that the server lacks, and that is older than the previous run, is uploaded under a conflict name.

**Test.** `TestRestoredBackupChangesNoEntryOnTheServer`; `TestWorkAfterACopyToAnotherDiskIsNoConflict` for the other side.

**A backup with no older file** still brought back deleted entries. The client now stores when each path was vacated on the server. A new entry there is blocked if it is a version of the one that left (see S132),
and its directory's mtime was set to an earlier time (see J7). `TestBackupWithDeletedFilesIsHeld` and `TestFileThatAUserPutsBackIsCommitted` show both sides.
A conflict name was rejected: a periodic `rsync -a` would add a copy in every run.

**Cost.** The state gains a key for each vacated path, `returned_entries`, `stop_time` and `restored_entries`. Real edits that were made between the restore and the start become conflict copies too.
