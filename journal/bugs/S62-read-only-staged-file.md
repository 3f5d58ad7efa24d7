# S62: a download over a read-only file stayed blocked

An independent test of the release found it: the staged file kept the read-only mode.

The unreleased work that follows the release had fixed it. The reproduction of S62 passes on that code.
Test: `TestSyncProcess`, "unreadable file and read-only directory are blocked and then catch up".
