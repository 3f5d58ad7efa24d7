# Saves were acknowledged into deleted segments

Found by a review of the release. A node kept writing through the descriptor of an unlinked file.

The work that followed 596f63c had already fixed it; see [data-directory.md](../data-directory.md). Tests: `TestSavesAfterSegmentsAreDeletedSurviveARestart`. The reproduction in `test/repro` passes.
