# T41, T42, T46, T49, T52: holes in the first retention

**Found by.** An independent test of [retention](../displaced-file-retention.md), whose sections "Groups" and "What failed" have the causes and the rejected options.

| Bug | Symptom | Test |
|---|---|---|
| T41 | A late write was lost if the file had another hard link, which was then removed | `TestLateWriteIsRecoveredAfterAnotherHardLinkIsRemoved` |
| T42 | A late write returned to a path that is not synced, and status was `synced` | `TestLateWriteReturnsToTheNearestRemainingDirectory`, `TestLateWriteWithoutASyncedLocationIsBlocked` |
| T46 | A late transaction returned as a log without its database | `TestLateWriteToAGroupReturnsTheWholeGroup`, `TestLateLogKeepsItsDatabaseAfterACrashAtEveryRename` |
| T49 | Closed files of another owner blocked replacements on a volume with ample free space | `TestFilesWithoutAnyProbeBlockReplacementsOnlyAboveTheFreeSpace` |
| T52 | After a move across a package boundary, the copy was not listed as a conflict | `TestLateWriteAfterAMoveAcrossAPackageBoundaryIsListed` |
