# S175: a target with a pending download got no base

**Found by.** An independent test of the fixes.

**Symptom.** As D55, if the edit arrived with the symlink.

**Cause.** The target had to be in sync.

**Fix.** It only must have no local change.

**Test.** `TestSymlinkThatArrivesWithItsTargetPassesOnlyAStaleBase`.

**Cost.** None known.
