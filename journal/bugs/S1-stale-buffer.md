# S1: a stale buffer replaced a colleague's edit

An independent test of the release found it: a program that had closed the file saved over a revision that it had not read.

The unreleased work that follows the release had fixed it; see [sync-read-base.md](../sync-read-base.md). The reproduction of S1 passes on that code.
Test: `TestSyncProcess`, "stale save in place is a conflict".
