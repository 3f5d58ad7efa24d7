# S49: a crash during a package conflict renamed the winner

An independent test of the release found it: the rename passed for a user's.

The unreleased work that follows the release had fixed it; see [sync-read-base.md](../sync-read-base.md). The reproduction of S49 passes on that code.
Test: that reproduction, in `test/repro`.
