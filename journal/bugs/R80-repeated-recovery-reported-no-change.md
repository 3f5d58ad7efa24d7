# R80: `force-recover`, repeated after an interruption, listed nothing to check

**Found by** an independent test of the fix of [U34](U34-retried-recovery-reported-no-change.md).

**Cause.** The server had finished the first recovery, so the second command read the new history ID as the former one.

**Fix.** It also warns while garbage collection is suspended, which the last step of the procedure ends.

**Tests.** `TestForceRecoverReportsANewHistoryWithoutRecoveredGroups` and `test/repro/recovery/R80-*`. **Cost.** A needless warning if an operator has suspended garbage collection.
