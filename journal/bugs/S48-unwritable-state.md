# S48: an unwritable state ended the client

**Found by.** An independent test of the sync client.

**Symptom.** A missing permission caused a panic or a fatal error.

**Cause.** Only a full or absent volume was retried.

**Fix.** EACCES, EPERM and EROFS pause sync too, also when a log is reused.

**Test.** `TestWritesStallWhileTheDirectoryIsUnwritable`.

**I/O errors.** These still ended the process, because Pebble treats them as fatal and a repeated fsync could report success for lost data.
`localdb.FailStopFS` now drops every write after the first failure, which leaves the files as a crash would, and the engine checks it after each save.
Sync pauses and opens the state again, as it does after any system error of a session, such as a failed fsync of a synced directory.
Tests: `TestEveryFailedWriteIsReportedAndLosesNoDurableSave`, `TestStateAndRootFailures`.

**Rejected or failed.** Writing the unsynced bytes again through the same descriptor would stall forever on a disk that was unplugged and mounted again.

**Cost.** After an I/O error every file is read once, as after a crash. `--once` still exits with 1.
