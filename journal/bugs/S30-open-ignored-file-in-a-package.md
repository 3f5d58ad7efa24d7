# S30: an open ignored file multiplied a package

An independent test of the release found it: each failed exchange published a recovered copy.

The unreleased work that follows the release had fixed it. The reproduction of S30 passes on that code.
Test: that reproduction, in `test/repro`.
