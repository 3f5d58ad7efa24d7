# A briefly full queue failed a collection

**Found by** an independent test, and in the logs of fault tests. Jobs that started or resumed together failed with `overloaded`, because four page expiries fill their queue.

**Cause.** A cycle sent its page expiry and its fence to each shard once. Only the completion of purges waited for the queue.

**Fix.** All three commands, which are idempotent, are repeated until the shard admits them or the job is cancelled.

**Tests.** `TestGCCommandsWaitWhileTheirQueueIsFull`.
