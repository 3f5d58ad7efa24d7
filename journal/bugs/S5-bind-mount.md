# S5: a missing bind mount was taken for a deletion

An independent test of the release found it: its files were deleted for everyone.

The unreleased work that follows the release had fixed it; see [sync-absence.md](../sync-absence.md). The reproduction of S5 passes on that code.
Test: `TestSyncProcess`, "bind mount receives downloads and its absence pauses sync".
