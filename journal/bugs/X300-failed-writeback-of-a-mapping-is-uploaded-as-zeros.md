# X300: a mapped save on a full disk was uploaded with pages of zeros

**Found by** an independent test of the contracts between components.

**Symptom.** An application filled a mapping with too little free space, and got no error. Status was `synced`, and 10,496 of 15,360 pages on the server were zeros.

**Cause.** The kernel marks a page clean after a failed writeback. The drive returned the error and recorded nothing.

**Fix.** The drive keeps the lost ranges, and sets the sticky bit of the backing file. The hash of such a file fails, so status names it, until those ranges are written again or truncated.
A record in the log of stubs or an extended attribute may need a block on the volume that is full. Allocating at `ftruncate` would break large sparse files.

**Test.** `TestFailedWritebackBlocksTheUploadUntilTheFileIsRewritten` in `test/drive`, and the script X300.

**Cost.** The save itself is still lost, because FUSE cannot fail the page fault. After a restart of the drive, only a rewrite of the whole file or its replacement ends the block.
