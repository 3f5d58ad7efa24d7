# T241: a prefetch kept its space on a full volume

**Found by** an independent test of streaming and the background service.

**Symptom.** An editor's own writes filled a volume of 100 MiB and failed, while a colleague's unfinished render kept 24 MiB of it. Each announcement extended that.

**Cause.** The bound was checked only when blocks were planned.

**Fix.** Each step deletes the prefetches that exceed twice the free space. A write that is faster than a step can still fail once.

**Test.** `TestAnUncommittedPrefetchIsDeleted` in `test/syncsim`.
