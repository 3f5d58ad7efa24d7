# H22: a cancelled GC cycle started again after a change of the grace period

**Found by** an independent test of the fix for [C70](C70-cancelled-cycle-after-a-failover.md).

**Cause.** The job ID included the value of `gc.grace_period`, so the command's retry named another job.

**Fix.** The ID depends only on the device and its request.

**Test.** `TestRetryOfACancelledGCRequestStartsNoCycle`, which now changes the setting.
