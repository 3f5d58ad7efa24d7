# T208: a directory that was moved during a request survived its deletion empty

**Found by** running the same random offline changes on a drive and on a synced directory, and comparing the two servers' files. 3 of 94 runs lost files.

**Symptom.** As T200, if a save preceded the move during the same outage.

**Cause.** The step that sent that save blocked until the connection returned. It then applied the journal to a local tree that was as old as the step, so no directory counted as moved.

**Fix.** On an on-demand directory, an entry that deletes a directory ends the step if scans are pending. It does so only once, so that continuous writes cannot stop the journal.

**Test.** `TestUnlistedDirectoryMovedDuringARequestSurvivesItsDeletion` in `test/syncsim`.

**Limit.** A move after the deletion has been applied to the remote tree, and before the removal on disk, still keeps only the entries that were listed. The others remain in the history.
That interval is milliseconds, unless the connection fails within it.
