# R64: a database that was renamed and checkpointed between two commits lost its log first

**Found by** the independent test that found [R53](R53-restore-reverted-a-renamed-package.md), as a conflict copy after a cluster restore.

**Cause.** Sync committed the move of the database, the deletion of the log at its old name, and the new content separately. Until the upload ended, the server had the old database without its log.
No device recorded the deletion as part of a save, so after a restore the log counted as a concurrent change.

**Fix.** The move of an edited primary file takes its locally deleted companions along. The edit and the deletion are then one commit, as without a rename.

**Failed attempts.** A first test synced the rename before the checkpoint, and passed without a fix.
With the fix alone, a second device saw the log moved by the first, and made a conflict copy with the same bytes. After a change of history, its deletion now follows that move.

**Tests.** `TestRenamedDatabaseKeepsItsLogUntilItsCheckpointIsCommitted` and `test/repro/sync/R64-*`. **Cost.** One more move in such a commit.
