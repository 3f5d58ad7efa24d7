# S8: patterns did not match as in git

An independent test of the release found it: negated classes and Unicode forms gave other results.

The unreleased work that follows the release had fixed it. The reproduction of S8 passes on that code.
Test: `TestSyncProcess`, "ignore file reads as in git and reports a line that is not UTF-8".
