# S18: concurrent commits broke a git repository

An independent test of the release found it: conflict copies appeared among its refs.

The unreleased work that follows the release had fixed it; see [sync-file-groups.md](../sync-file-groups.md). The reproduction of S18 passes on that code.
Test: `TestSyncProcess`, "concurrent git commits give two valid repositories".
