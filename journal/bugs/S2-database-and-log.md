# S2: a database was paired with another device's log

An independent test of the release found it: a conflict left a malformed SQLite catalog on both devices.

The unreleased work that follows the release had fixed it; see [sync-file-groups.md](../sync-file-groups.md). The reproduction of S2 passes on that code.
Test: `TestSyncProcess`, "remote log and local database edit give two valid catalogs".
