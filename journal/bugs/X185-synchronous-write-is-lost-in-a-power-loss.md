# X185: the drive ignored O_SYNC and O_DSYNC

**Found by** an independent test of the drive.

**Symptom.** Of 409,600 bytes that were written synchronously to a new write-only file, none remained after a power loss.

**Cause.** Such a file bypasses the page cache. The kernel then passes the flag with each write and sends no fsync, and the drive ignored the flag.

**Fix.** A write with either flag ends with the work of an fsync. Removing the direct mode would also have fixed it, but [that mode](../drive.md#writes) is the faster one for large writes.

**Test.** `TestSynchronousWriteIsFsynced` in `internal/device/drive/fusefs`, and the script X185, which cuts the power.

**Cost.** A synchronous write through the page cache now causes a second fsync, of a clean file. It was not measured.
