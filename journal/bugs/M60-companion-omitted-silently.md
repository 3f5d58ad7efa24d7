# M60: the undeletion of a file omitted a companion silently

**Found by** an independent test of the fix for D23.

**Symptom.** `restore job/parcels.shp` reported no omission, although its table stayed deleted because another file had that name.

**Cause.** The planner skipped a companion whose name was in use, so it emitted no omitted step.

**Fix.** A deleted companion is always planned. The command names it as left out, as for a directory. See [K50](K50-incomplete-restore-succeeds.md) for the exit status.

**Test.** `TestUndeletionOfAFileReportsACompanionThatStaysDeleted`, and `test/repro/metadata/M60-*`.
