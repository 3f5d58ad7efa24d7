# X301: the drive committed a state that a mapped file never had

**Found by** an independent test of the contracts between components.

**Symptom.** An application wrote data through a mapping and the header with `pwrite`. Colleagues got the new header with the old data.

**Cause.** The engine fsynced the backing file before a hash, but the dirty pages belong to the inode of the mount.

**Fix.** Before each hash of a file that is open for reading and writing, the drive has the kernel write its pages. If that changes the file, the hash waits for the next scan.

**Test.** `TestUploadOfAnOpenFileIncludesItsDirtyPages` in `test/drive`, and the script X301.

**Cost.** The kernel also drops the cached pages of that file, which the application then reads again. It was not measured.
