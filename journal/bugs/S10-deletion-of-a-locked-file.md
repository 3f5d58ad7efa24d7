# S10: a blocked deletion was replayed

An independent test of the release found it: it was committed when the lock ended.

The unreleased work that follows the release had fixed it. The reproduction of S10 passes on that code.
Test: `TestSyncProcess`, "locked file is read-only and its deletion is not replayed".
