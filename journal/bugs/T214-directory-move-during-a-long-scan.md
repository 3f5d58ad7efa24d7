# T214: a directory move during a long scan misplaced files

**Found by.** A review of the drive's limits.

**Symptom.** If a scan lasted over 5 s, a directory move went ahead during it. Entries could return at the old path, or be installed in another directory.

**Cause.** The move's wait had a timeout, because a full disk can block a scan on the state database indefinitely.

**Fix.** The move waits until the scan ends or its process is terminated. While the state database is blocked, it fails with `ENOSPC`, or `EIO` for another cause, and changes nothing. Deleting files and directories, which frees space, never waits for a scan.

**Test.** `TestDirectoryMoveWaitsForAScanOfAnyDuration` and `TestDirectoryMoveFailsIfTheScanIsStalled`, on a simulated clock.

**Cost.** A directory move can take as long as a scan of the listed part of its namespace.

**Not built.** The scan could read through the moves made since its start, and then nothing would wait. That needs a second view of the tree, with replaced and exchanged directories. Aborting the scan instead would starve it under frequent moves.
