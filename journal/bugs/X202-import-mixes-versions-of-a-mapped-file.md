# X202: `import` and `put` mixed versions of a mapped file

**Found by** an independent test of import.

**How it showed.** One revision had parts of 13 versions, with exit status 0.

**Cause.** Both trusted the timestamps, which a write to a dirty mapped page does not change.

**Fix.** `localfs.ReadGuard` writes back a cached file that may have a writer, so that the next mapped write sets the mtime. On tmpfs, which has no writeback, it compares checksums from before and after the read. Only Linux has the probe.

**Test.** `TestWriteToDirtyMappedPageIsDetectedAfterNewReadGuard`.

**Cost.** An fsync of each cached source that is open for writing, belongs to another user or is on overlayfs, and two more reads on tmpfs. Not measured.
