# A cancelled automatic GC cycle started again after a minute

**Found by** an independent test of the operator's tools.

**Symptom.** `tessera job cancel` only discarded the progress.

**Cause.** The scheduler took a cancellation for a failure.

**Fix.** The next cycle follows `gc.interval` after the cancellation.

**Tests.** `TestCancelledPeriodicCycleIsRepeatedOnlyAfterItsInterval`.
