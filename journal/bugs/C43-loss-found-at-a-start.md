# Copies that were missing at a start still counted

**Found by** an independent test of the fixes for damaged copies.

**Symptom.** The last holder stopped during the repair. The cluster became `healthy`, and the holder was removed without `--force`.

**Cause.** A start only made partitions suspect, and one live copy ended the suspicion.

**Fix.** A start reports such a loss as [damage](C34-unrepaired-quarantine.md). An empty file tells a store that never had a segment from one that lost all its files.

**Tests.** `TestCopiesThatAreMissingAtAStartStopCounting`, `TestLostSegmentIsRememberedUntilItsReportIsAcknowledged`.

**Cost.** A torn write counts as damage unless the file ends within its record, so a power loss can raise `incomplete` until the automatic check ends.
