# S25: a save waited behind a render

An independent test of the release found it: a project file was queued behind a sequence of frames.

The unreleased work that follows the release had fixed it; see [slow-links.md](../slow-links.md). The reproduction of S25 passes on that code.
Test: `TestSmallTransferOvertakesLargeOne`, and `TestSyncProcess`, "small save overtakes a limited bulk upload".
