# A restart made unreadable copies count again

**Found by** an independent test of the fixes for damaged copies.

**Symptom.** Two full members with bad sectors restarted, and the cluster was `healthy` with one copy.

**Cause.** The flag was only in memory.

**Fix.** Each damaged copy has a mark, an empty file. A start flags the marked copies as unreadable, and a successful read or a new copy removes the mark.

**Tests.** `TestUnreadableCopyCountsAfterARestartOnlyOnceItWasRead`.

**Left.** A node keeps 4,096 marks. Further unreadable copies count after a restart until they are read.
