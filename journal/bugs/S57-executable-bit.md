# S57: a concurrent edit cleared the executable bit

An independent test of the release found it: content and attributes merged as one value.

The unreleased work that follows the release had fixed it. The reproduction of S57 passes on that code.
Test: `TestExecutableBitSurvivesAConcurrentEdit`.
