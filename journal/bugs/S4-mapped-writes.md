# S4: writes through a mapping were missed

An independent test of the release found it: status said `synced` without them, and a remote edit destroyed one.

The unreleased work that follows the release had fixed it; see [sync-hidden-writes.md](../sync-hidden-writes.md). The reproduction of S4 passes on that code.
Test: `TestSyncProcess`, "second write to a mapped page is not destroyed".
