# Drains reported the wrong outcome

Found by a review of the release. A pause ended `node remove` early, and an election looked like a cancellation.

The work that followed 596f63c had already fixed it. Tests: `TestRemovalOfANodeThatStopsDuringItsDrainWaitsForThreeCopies`, `TestDrainIsAwaitedAcrossChangesOfTheControlLeader`. The reproduction in `test/repro` passes.
