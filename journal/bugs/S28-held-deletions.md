# S28: held deletions were committed without confirmation

An independent test of the release found it: the hold was recomputed, and counted excluded entries.

The unreleased work that follows the release had fixed it; see [held-changes.md](../held-changes.md). The reproduction of S28 passes on that code.
Test: `TestSlowMassChangeIsHeldAcrossARestart`.
