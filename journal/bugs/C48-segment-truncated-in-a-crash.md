# A segment that a crash truncated still counted as complete

**Found by** an independent check of recorded client histories.

**Symptom.** One member returned empty and another with its active segment cut between two records. The third stopped during the repair. The cluster was `healthy`, and `node remove` dropped the last copies.

**Cause.** Only the index knew the segment's length, and it had not been flushed. A deleted active segment left no trace either.

**Fix.** A clean stop records in the empty file `closed` that the index covers every record. The first new segment removes it. A start without that file, or one that has to add a segment to the index, makes the node's partitions suspect. The file is not written until the control group has that report.

**Tests.** `TestRecordsThatVanishBeforeAnIndexFlushRaiseASuspicion`, `TestSegmentThatVanishesWithTheIndexRaisesASuspicion`.

**Rejected.** A flush each minute only shortens the window. A suspicion at every start would make a rolling restart check every reference five times.

**Cost.** After a storage node's crash, and after the upgrade, the cluster is healthy only once the automatic check of its partitions has ended. A new file in the data directory.
