# A drain that could not finish filled the other nodes

Found by a review of the release. Nothing checked space or live domains before a drain.

The work that followed 596f63c had already fixed it. Test: `TestDrainThatCannotFinishIsRefused`.
