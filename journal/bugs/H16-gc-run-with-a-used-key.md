# A GC request with a used idempotency key did not run

**Found by** an independent check of recorded client histories.

**Symptom.** It returned the first report, and content that was purged in between stayed on disk.

**Cause.** The job ID came from the key, so that a retry joins its job. That also matched a job that had ended.

**Fix.** The key joins only a running cycle. Otherwise a new one starts, as in 596f63c.

**Tests.** `TestGCRequestWithTheKeyOfAnEndedCycleRunsAgain`.

**Cost.** A retry that arrives just after its cycle has ended runs another.
