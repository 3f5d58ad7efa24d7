# H23: a cancelled GC cycle shortened the grace period of the next

**Found by** an independent test of the operator's tools.

**Symptom.** After two cancelled runs with `--grace-period 1m`, a plain `gc run` trashed an upload that was 5 s old.

**Cause.** A cycle that is not due collects the last epoch that a cycle ended, and took that epoch to be a grace period old.

**Fix.** The control group records such an epoch only if it lasted `gc.grace_period`. That covers an override of any length.

**Test.** `TestEpochThatEndsWithinTheGracePeriodDoesNotBecomeCollectable`.

**Cost.** Garbage that a run with a shorter grace period left behind waits for the configured one, or for another such run. A plain run can report a lower epoch than the run before it.
