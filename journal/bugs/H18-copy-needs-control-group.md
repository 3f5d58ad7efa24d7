# H18: a copy that raced an edit needed the control group

**Found by.** An independent test of outages of the control group.

**Symptom.** It got 503 after 9 s, while other saves succeeded.

**Cause.** A retry for stale pins required a newer map, which only a raised GC fence needs.

**Fix.** The retry waits at most 0.5 s for the map. The shard checks the fence in any case.

**Test.** `TestStalePinsAreRetriedWithoutTheControlGroup`.

**Cost.** None.
