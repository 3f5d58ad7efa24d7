# S16: equal bytes with other block lists counted as an edit

An independent test of the release found it: after a change of chunker, old bytes won over a real edit.

The unreleased work that follows the release had fixed it; see [equal-bytes.md](../equal-bytes.md). The reproduction of S16 passes on that code.
Test: `TestSyncProcess`, "chmod after a change of chunking is no edit".
