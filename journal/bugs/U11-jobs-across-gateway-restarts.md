# `fsck` and `gc run` failed at the second gateway restart

**Found by** an independent test of the operator's tools.

**Symptom.** The command exited with 1, the status of damage, although one gateway always served.

**Cause.** The retry timeout ran from the first failure, also while a later attempt waited for the job.

**Fix.** That wait no longer counts. One that outlasts the retry timeout renews it, unless the gateway answers `unavailable`.

**Tests.** `TestWaitForAJobDoesNotUseUpTheRetryTimeout`.

**Cost.** Behind a proxy whose every request times out slowly, the command waits until it is interrupted.
