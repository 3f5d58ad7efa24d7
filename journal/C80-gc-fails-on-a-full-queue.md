# A briefly full queue failed a collection

**Found in** the logs of a fault test: three GC jobs failed with `overloaded`.

**Cause.** A cycle sent its page expiry and its fence to each shard once. Only the completion of purges waited for the queue.

**Fix.** All three commands, which are idempotent, are repeated until the shard admits them or the job is cancelled.

**Tests.** `TestGCCommandsWaitWhileTheirQueueIsFull`.
