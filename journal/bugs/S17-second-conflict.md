# S17: a second conflict replaced the first copy

An independent test of the release found it: the first losing save was in no current file.

The unreleased work that follows the release had fixed it; see [sync-read-base.md](../sync-read-base.md). The reproduction of S17 passes on that code.
Test: `TestSyncProcess`, "second conflict from a newer base gets its own copy".
