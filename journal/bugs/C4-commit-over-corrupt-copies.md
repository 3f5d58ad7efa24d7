# A commit reused corrupt copies

Found by a review of the release. A copy, restore or edit pinned its blocks from the index.

The work that followed 596f63c had already fixed it; see [lost-blocks.md](../lost-blocks.md). Tests: `TestCommitsVerifyTheBlocksThatTheyCarryOver`. The reproduction in `test/repro` passes.
