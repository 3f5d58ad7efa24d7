# H25: an undeletion did not report a companion that was renamed

**Found by** an independent test of the fix for M60. A shapefile returned beside an unrelated table, without a message.

**Cause.** The planner skipped a companion whose name was in use if its file ID existed anywhere.

**Fix.** It skips the companion only if that very file has the name.

**Unchanged.** A companion that was deleted in an earlier commit than its primary file is not reported. The version that returns did not have it, and every database would report its former logs.

**Tests.** `TestUndeletionReportsARenamedCompanionWhoseNameIsInUse` and `test/repro/clients/H25-*`.
