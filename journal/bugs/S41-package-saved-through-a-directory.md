# S41: a package that was saved through a temporary directory split

An independent test of the release found it: the conflict copy had one of four files.

The unreleased work that follows the release had fixed it. The reproduction of S41 passes on that code.
Test: that reproduction, in `test/repro`.
