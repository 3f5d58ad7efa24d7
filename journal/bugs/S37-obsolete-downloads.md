# S37: obsolete partial downloads filled the disk

An independent test of the release found it: each revision had its own temporary file.

The unreleased work that follows the release had fixed it. The reproduction of S37 passes on that code.
Test: that reproduction, in `test/repro`.
