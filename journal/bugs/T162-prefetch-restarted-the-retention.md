# T162: a prefetch kept a purged file's blocks in an office cache

**Cause.** The cache cannot check the block list of a prefetch, but restarted the retention of each block in it. A device that retried a download after a purge therefore kept the encrypted blocks on the disk.

**Fix.** Only a grant that names a block restarts its retention.

**Test.** `TestPrefetchDoesNotRestartTheRetention`.
