# A corrupt copy counted again after a restart

**Found by** the project's own records.

**Symptom.** Quarantine and trash were only in memory.

**Cause.** The [index](../block-index.md) made removals durable, but only at its next flush, up to 30 s later.

**Fix.** A quarantine flushes the index, at most once a second.

**Tests.** `TestQuarantineSurvivesACrash`.

**A rebuild or a full disk.** A rebuild of the index revived corrupt copies, so a quarantine now also removes the record from its summary (`TestQuarantineSurvivesARebuildOfTheIndex`). While the index cannot be flushed, the copy keeps its mark (`TestQuarantineSurvivesARestartWithoutSpaceForTheIndex`).

**Trash.** A restart returned it to the live set, so a node that restarted within each trash period never erased purged content. The index now keeps the flag and the age (`TestTrashKeepsItsAgeAcrossCrashes`). That alone would lose data: a pin restores a block only in memory.
So the flags count only while an empty file, `trash+HISTORY`, exists. A pin removes it durably before it restores a block, and the next flush creates it again (`TestPinAtEachStepOfAFlushSurvivesACrash`). My first version kept the file when the index could not be loaded, and so trashed a pinned block (`TestIndexThatWasUnavailableTrashesNoBlockThatWasPinnedMeanwhile`).

**A crash after a periodic cycle.** Only `gc run` ended with a flush on every node. A periodic cycle now does too, and reports the partitions of a node that restarted during it (`TestTrashOfAPeriodicCycleSurvivesACrashRightAfterIt`).

**Rejected.** A flush for each such pin is slow and fails on a full disk. With ages by the wall clock, one wrong clock at a start would empty the trash.

**Cost.** Version 3 of the manifest. Time in which a node is stopped does not count toward the trash period.

**A rebuild, or a crash soon after a restoration.** Both left the trash to the next cycle, because the node had no record of which trashed blocks a commit had pinned. From cluster version 4 on, the file is a log of trashed, moved and restored copies, which decides at the start.
A pin appends and fsyncs 53 bytes; if that fails, it removes the file as before. Entries name a location, so that a new copy of the block is not trashed, and a segment ID in the log is never used again.
Records inside the segments were rejected: compaction would have to keep each restoration as long as any earlier record of its block, and a rebuild reads only summaries. A damaged log restores all the trash, which loses nothing.
A start looks up each trashed block once. `TestRandomOperationsTrashNoPinnedBlockAndKeepTheFlushedTrash` and `TestTrashAndItsAgeSurviveARestorationACrashAndARebuild` cover it.
