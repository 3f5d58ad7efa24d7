# X209: a file that was saved around its move was deleted at the source first

**Found by** an independent test of sync.

**Symptom.** A file was saved and moved to a synced directory on another volume while both clients were stopped. The source then committed its deletion, and no project had the file.

**Cause.** A destination was recognized only by the inode, or by the synced size and mtime.

**Fix.** An uncommitted file with the same name also counts, if it has changed since the source last saw its own file. That applies on disk and between the engines of one process, and on any volume, because a save by rename changes the inode.

**Test.** `TestMovesBetweenProjects/EditedFileWaitsForItsDestination` in `test/drive`, and the script X209.

**Cost.** An unrelated unsent file of the same name delays a deletion, and blocks it while its client is stopped. A file that is saved and also renamed is still not recognized.
