# S6: half of a move was committed

An independent test of the release found it: a rename to a forbidden or excluded name deleted the entry on other devices.

The unreleased work that follows the release had fixed it; see [sync-absence.md](../sync-absence.md). The reproduction of S6 passes on that code.
Test: `TestSyncProcess`, "rename onto an excluded path is blocked".
