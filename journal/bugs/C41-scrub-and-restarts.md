# Regular restarts skipped the same scrubs

Found by an independent test of durability on the servers. The schedule was only in memory. The position is now saved.

The work that followed 596f63c had already fixed it. Tests: `TestScrubReadsEachBlockOncePerIntervalAcrossRestartsAndAlarmsWhenOverdue`. The reproduction in `test/repro` passes.
