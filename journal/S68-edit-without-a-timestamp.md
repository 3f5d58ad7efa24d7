# S68: a durable edit was never uploaded, and then destroyed

**Found by.** An independent test of durability on the devices.

**Symptom.** `fdatasync` and a power loss left new bytes under the old timestamps. Status said `synced`, and the next remote revision destroyed them.

**Cause.** A fingerprint from an earlier run was trusted.

**Fix.** The planner has a job read such a file before any action can replace or remove it. After a run that did not stop cleanly, every file is read. Different bytes become a conflict copy, because they may be bit rot (S67).

**Test.** `TestWriteThatLostItsTimestampIsFoundAfterACrash`, `TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit`; `TestCleanRestartReadsNoFile` for the other side.

**Rejected or failed.** The boot ID as the trigger misses an unplugged volume.

**Cost.** After a crash or SIGKILL, the whole directory is read once, and status is `pending` meanwhile. A remote deletion reads the files first. The state gains `needs_verification`. If the client had stopped cleanly before the power loss, the edit is found only when the file is about to be replaced.
