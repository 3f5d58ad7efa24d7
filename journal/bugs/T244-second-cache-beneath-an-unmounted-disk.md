# T244: a running drive created a second cache beneath an unmounted disk

**Found by** an independent test of streaming and the background service.

**Symptom.** The cache's disk was unmounted while the drive ran. The first use of a project created a new backing directory beneath the mount point, and accepted saves. When the disk returned, it hid them, and the project stayed paused.

**Cause.** Only the start of the drive checked for the cache directory.

**Fix.** The drive ends when that path no longer names the directory that it has locked, and checks this before a project's first engine. The service mounts it again when the disk returns.

**Test.** `TestDriveOfTheService` in `test/drive`.
