# Concurrent GC runs skipped the grace period

**Found by** an independent test of recorded client histories.

**Symptom.** After two simultaneous requests, a third trashed an upload that was 2 s old.

**Cause.** Both advanced the epoch, and the third took the previous epoch to be a grace period old. A repeated request after an election did the same.

**Fix.** The request names the epoch that its sender read, and has no effect at another.

**Tests.** `TestConcurrentAndRepeatedAdvancesBeginOneGCEpoch`.
