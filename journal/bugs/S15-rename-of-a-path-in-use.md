# S15: a remote rename moved a path that was in use

An independent test of the release found it: a render was committed unplayable, and a document forked.

The unreleased work that follows the release had fixed it. The reproduction of S15 passes on that code.
Test: `TestSyncProcess`, "rename of a directory waits for a render in it".
