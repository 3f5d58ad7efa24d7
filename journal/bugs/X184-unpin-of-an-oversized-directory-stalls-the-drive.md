# X184: a full disk kept the drive from evicting

**Found by** an independent test of the drive.

**Symptom.** A pin that exceeded the disk filled it. `unpin` then freed nothing, and after a restart a listing of the project hung.

**Cause.** Concurrent downloads each checked the free space alone, and together used the reserve. An eviction writes a stub and the state first. A request waited without a limit for an engine that could not open its state.

**Fix.** The downloads of a drive reserve their sizes together. A ballast file is deleted when an engine is stalled or has files to evict, which also covers a disk that another program has filled. A request fails after a second if the engine is stalled at its start.
The first version released the ballast while the budget was exceeded. Selected files leave the budget at once, so a poll could miss that moment, and the test failed once under load.

**Test.** `TestFullCache/UnpinOnAFullDisk` in `test/drive`, and the script X184.

**Cost.** Up to 8 MiB on a disk with less than 1 GiB free. A download that would just fit may wait for the running ones.
