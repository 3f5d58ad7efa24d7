# A copy was refused for good while its holders were paused

Found by a review of the release. A holder that was down counted as lacking the block.

The work that followed 596f63c had already fixed it; see [lost-blocks.md](../lost-blocks.md). Tests: `TestBlockWhoseHoldersAreAwayIsUnavailableAndNotLost`. The reproduction in `test/repro` passes.
