# A corrupt copy counted again after a restart

**Found by** the project's own records.

**Symptom.** Quarantine and trash were only in memory.

**Cause.** The [index](block-index.md) made removals durable, but only at its next flush, up to 30 s later.

**Fix.** A quarantine flushes the index, at most once a second.

**Tests.** `TestQuarantineSurvivesACrash`.

**A rebuild or a full disk.** A rebuild of the index revived corrupt copies, so a quarantine now also removes the record from its summary (`TestQuarantineSurvivesARebuildOfTheIndex`). While the index cannot be flushed, the copy keeps its mark (`TestQuarantineSurvivesARestartWithoutSpaceForTheIndex`).

**Trash.** A restart returned it to the live set, so a node that restarted within each trash period never erased purged content. The index now keeps the flag and the age (`TestTrashKeepsItsAgeAcrossCrashes`). That alone would lose data: a pin restores a block only in memory.
So the flags count only while an empty file, `trash+HISTORY`, exists. A pin removes it durably before it restores a block, and the next flush creates it again (`TestPinAtEachStepOfAFlushSurvivesACrash`). My first version kept the file when the index could not be loaded, and so trashed a pinned block (`TestIndexThatWasUnavailableTrashesNoBlockThatWasPinnedMeanwhile`).

**Rejected.** A flush for each such pin is slow and fails on a full disk. With ages by the wall clock, one wrong clock at a start would empty the trash.

**Cost.** Version 3 of the manifest. Time in which a node is stopped does not count toward the trash period. A crash within 30 s of a periodic sweep or a second of a restoration, or a rebuild of the index, still leaves the blocks to the next cycle.
