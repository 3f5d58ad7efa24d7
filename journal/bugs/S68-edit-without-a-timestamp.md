# S68: a durable edit was never uploaded, and then destroyed

**Found by.** An independent test of durability on the devices.

**Symptom.** `fdatasync` and a power loss left new bytes under the old timestamps. Status said `synced`, and the next remote revision destroyed them.

**Cause.** A fingerprint from an earlier run was trusted.

**Fix.** The planner has a job read such a file before any action can replace or remove it. After a run that did not stop cleanly, every file is read. Different bytes become a conflict copy, because they may be bit rot (S67).

**Test.** `TestWriteThatLostItsTimestampIsFoundAfterACrash`, `TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit`; `TestCleanRestartReadsNoFile` for the other side.

**Rejected or failed.** The boot ID as the trigger misses an unplugged volume.

**Cost.** After a crash or SIGKILL, the whole directory is read once, and status is `pending` meanwhile. A remote deletion reads the files first. The state gains `needs_verification`.

## After a clean stop

**Cause.** A clean stop says nothing about what happens to the volume afterwards.

**Fix.** The state stores the mount ID of each volume, combined with the boot ID. The files of a volume with a new one are read, also if it returns while sync runs. These reads now yield to all other work.

**Test.** `TestWriteThatLostItsTimestampIsFoundAfterARemount`, `TestChangesOvertakeTheVerificationOfAVolume`.

**Rejected or failed.** No way was found for an unprivileged process to learn whether the last unmount was clean. A marker without an fsync covers only the seconds until its writeback.

**Cost.** After every reboot or remount, in a new mount namespace, and once after the upgrade, the whole directory is read, and status is `pending` meanwhile. A restart before the end starts again. The state gains `mount_ids`. Before Linux 6.8, a remount within one boot can reuse the ID.
