# A slow scrub never reached the last partitions

Found by an independent test of the block path. It always took the first partition that was due. It now makes whole passes over the segments.

The work that followed 596f63c had already fixed it. Tests: `TestScrubReadsEachBlockOncePerIntervalAcrossRestartsAndAlarmsWhenOverdue`. The reproduction in `test/repro` passes.
