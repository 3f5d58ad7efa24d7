# A restart made unreadable copies count again

**Found by** an independent test of the fixes for damaged copies.

**Symptom.** Two full members with bad sectors restarted, and the cluster was `healthy` with one copy.

**Cause.** The flag was only in memory.

**Fix.** Each damaged copy has a mark, an empty file. A start flags the marked copies as unreadable, and a successful read or a new copy removes the mark.

**Tests.** `TestUnreadableCopyCountsAfterARestartOnlyOnceItWasRead`.

**More than 4,096 copies.** A node keeps that many marks, and further copies counted again. Each segment with unreadable records now also has an empty file that names the first and the last of them. A start flags that range, and reads it again in the background (`TestAnyNumberOfUnreadableCopiesStaysUncountedAfterARestart`).
A durable flag in the index was rejected, because a full disk refuses the flush. The cost: intact copies within a range do not count until they have been read.
