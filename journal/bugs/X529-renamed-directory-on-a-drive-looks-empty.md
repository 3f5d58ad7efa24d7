# X529: a moved directory lacked the files that were ignored at its new path

**Found by** an independent test of this round.

**Symptom.** With the pattern `/old/**/*.mov`, an unopened directory that was moved into `old` had no clips on the drive.

**Cause.** The drive listed a directory before a move only if the target itself was ignored.

**Fix.** It also lists it if a pattern can match differently beneath the two paths, or if the target is no valid path (X191).

**Test.** `TestOmittedEntries/MoveBeneathAPatternKeepsFiles` in `test/drive`, `TestMoveThatChangesAMatchIsReported` in `internal/device/ignore`, and the scripts X529 and X191.

**Cost.** Such a move waits for the listing, and fails offline.
