# S130: after a cluster restore, a moved file was in neither namespace

**Found by** an independent test of the fix for S52.

**Symptom.** A file was moved to another namespace after the backup. After the restore, a device deleted it from its source again, and the destination lacked it. Only the history had it.

**Cause.** Devices repeated the deletions that the new history lacked. A device cannot know which other lost commit a deletion depended on.

**Fix.** That part of the fix for S52 is undone, because a returning file is the lesser fault. Moves within a namespace are still repeated.

**Test.** `TestLostDeletionIsNotRepeatedAfterAServerRestore`, and `test/repro/sync/S130-*`, which failed before. The cases that expected a repeated deletion are removed.

**Cost.** S52 is open again for deletions.

With the [fork seq](../fork-seq.md), such a deletion is held until a user decides. The test is now `TestRejectedLostDeletionIsNotRepeatedAfterAServerRestore`.
