# A restart discarded the report of a quarantine

**Found by** an independent test of the fixes for damaged copies.

**Symptom.** The cluster was `healthy` with a lost block.

**Cause.** The quarantine was durable, and its pending report was not.

**Fix.** The [mark](C44-unreadable-copies-after-a-restart.md) is written before the index is flushed, and stays until the control group has the report. A start reports the marks that it finds.

**Tests.** `TestQuarantineIsReportedAlthoughItsNodesRestartAtOnce`.
