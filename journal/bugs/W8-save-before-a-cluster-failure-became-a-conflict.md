# W8: the last save before a cluster failure became a conflict copy after the restore

**Found by** CI, where `TestRunningSyncCommitsEditOnTopOfRestoredRevision` failed once. Its assertion was cut from the output.

**Reproduction.** The test passed 13 of 13 runs on a loaded machine. With the sync process stopped for 200 ms of every 204 ms during the last save, 5 of 10 runs failed:
the file had the restored content, and the save was a conflict copy. Nothing was lost.

**Cause.** The client learned that a version was superseded only from the journal. When the history changed, it kept those versions as ancestors only if the synced and the remote entry had the same data.
They differ between the reply to a commit and its journal entry, which is where the test killed the metadata nodes. They also differ while a download is pending.

**Fix.** The reply records the superseded version. With a pending download, the versions before the synced one are kept. The test is unchanged.

**Wrong guesses.** That the test's last read failed, whose error it ignores, or that the backup had two commits.

**Tests.** `TestSaveThatAServerFailureInterruptsIsResubmittedAfterTheRestore` and `TestDeviceWithAPendingDownloadKeepsTheNewerRevisionAfterAServerRestore` fail in every run without the fix.

**Cost.** One more read of the state database for each saved file.
