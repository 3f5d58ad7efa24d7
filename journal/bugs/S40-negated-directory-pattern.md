# S40: a negated directory pattern uploaded ignored files

An independent test of the release found it: the negation also matched every descendant.

The unreleased work that follows the release had fixed it. The reproduction of S40 passes on that code.
Test: the comparison with `git check-ignore` in `internal/device/ignore/git_test.go`.
