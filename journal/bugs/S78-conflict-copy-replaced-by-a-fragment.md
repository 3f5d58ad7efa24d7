# S78: one sync replaced its own conflict copy

An independent test of the release found it: a package conflicted twice.

The unreleased work that follows the release had fixed it. The reproduction of S78 passes on that code.
Test: that reproduction, in `test/repro`.
