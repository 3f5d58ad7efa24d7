# S56: an idle client deleted files beyond the path limit

An independent test of the release found it: a rename had lengthened their paths.

The unreleased work that follows the release had fixed it. The reproduction of S56 passes on that code.
Test: that reproduction, in `test/repro`.
