# A corrupt copy counted again after a restart

**Found by** the project's own records.

**Symptom.** Quarantine and trash were only in memory.

**Cause.** The [index](block-index.md) made removals durable, but only at its next flush, up to 30 s later.

**Fix.** A quarantine flushes the index, at most once a second.

**Tests.** `TestQuarantineSurvivesACrash`.

**Left.** A restart still returns unexpired trash to the live set until the next cycle, which delays its erasure. A rebuild of the index from summaries revives a corrupt copy until it is read.
