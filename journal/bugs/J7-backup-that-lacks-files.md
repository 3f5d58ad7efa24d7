# J7: a backup that only lacked files deleted them for everyone

**Found by.** A review of the manual's limits.

**Cause.** Only files could show a restore, and `rsync -a --delete` leaves the unchanged ones alone.

**Fix.** A deletion gives its directory the current mtime, and a restore then sets that of the backup. If a directory's mtime precedes its ctime and the last revision of a missing entry,
whoever removed the entry had not seen it. The deletions in that directory are held; see S131.

**Test.** `TestBackupThatLacksFilesDeletesNothing`, which also has a mirror and a plain deletion; `TestObservedDeletionInADirectoryWithAnOldTimeIsCommitted`.

**Rejected or failed.** Comparing with the time of the last stop would undo a deliberate `rsync --delete` from a copy that was edited while sync ran.
A rename or chmod also gives a directory a later ctime. In 2 of 1,000 seeds that undid the deletion of a file whose own commit was applied afterwards; see `TestDeletionBeforeTheCommitOfAFileIsNoBackup`.

**Cost.** One request at start-up for each such directory with deletions. A mirror from a source that is older than the file needs `--confirm`.
A tool that removes files and restores no directory mtime leaves exactly the state that `rm` does, so that is a deletion. So is any removal on FAT or FUSE.
