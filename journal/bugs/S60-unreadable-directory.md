# S60: a directory that was unreadable at start stayed unwatched

An independent test of the release found it: edits beneath it were not uploaded.

The unreleased work that follows the release had fixed it. The reproduction of S60 passes on that code.
Test: that reproduction, in `test/repro`.
