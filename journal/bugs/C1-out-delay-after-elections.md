# Each election restarted the repair delay

Found by a review of the release. The timers were only in the leader's memory.

The work that followed 596f63c had already fixed it; see [node-availability.md](../node-availability.md). Tests: `TestOutDelayContinuesAcrossElections`. The reproduction in `test/repro` passes.
