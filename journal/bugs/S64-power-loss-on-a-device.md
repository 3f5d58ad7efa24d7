# S64: a power loss committed empty files

**Found by.** An independent test of durability on the devices.

**Symptom.** A save without fsync was acknowledged. After a power loss the device committed 0 bytes, the old bytes or a deletion over it.

**Cause.** The client read the page cache, and fsynced only the state that called the file synced.

**Fix.** Each hash job fsyncs its files, and each write of the state first fsyncs the directories of local changes (`engine/durability.go`). That covers moves, deletions, and a save with the same bytes, which has no upload.

**Test.** `TestPowerLossUndoesNoAcknowledgedChange`.

**Rejected or failed.** An fsync before the upload misses a file that equals the server's version.

**Cost.** One fsync per hashed file and changed directory. They run up to 32 at a time. On a machine with a busy disk, a save behind 250 new nested directories took 54 to 90 s with one at a time, 15 and 28 s with 32, and 23 to 27 s without them.
