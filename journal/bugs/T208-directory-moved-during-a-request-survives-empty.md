# T208: a directory that was moved during a request survived its deletion empty

**Found by** running the same random offline changes on a drive and on a synced directory, and comparing the two servers' files. 3 of 94 runs lost files.

**Symptom.** As T200, if a save preceded the move during the same outage.

**Cause.** The step that sent that save blocked until the connection returned. It then applied the journal to a local tree that was as old as the step, so no directory counted as moved.

**Fix.** On an on-demand directory, an entry that deletes a directory ends the step if scans are pending. It does so only once, so that continuous writes cannot stop the journal.

**Test.** `TestUnlistedDirectoryMovedDuringARequestSurvivesItsDeletion` in `test/syncsim`.

**Second fix.** A move between the application of the deletion and the removal on disk still kept the directory empty. That interval was milliseconds, unless the connection failed within it.
The follower now removes unlisted directories from the disk before it applies their deletion (`follower/deletions.go`), so the filesystem orders the removal and the move. If the move is first, the entry waits up to 5 s for the scan, and the directory is rescued.
`TestUnlistedDirectoryMovedJustBeforeItsRemovalKeepsItsEntries` tests that.

**Cost.** As in a synced directory, a move of an ancestor during the removal keeps only what is still on disk. The rest remains in the history.
