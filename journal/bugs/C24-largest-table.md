# The largest documented table never started

Found by a review of the release. It exceeded the limit of one Raft entry.

The work that followed 596f63c had already fixed it. Test: `TestLargestTableStartsAndSurvivesTheFailureOfADomain`.
