# D61: on exFAT, an edit that kept size and mtime was destroyed

**Found by.** An independent test of data loss on the devices.

**Symptom.** With `--poll`, a tag edit was never uploaded, and a colleague's next save or deletion destroyed it.

**Cause.** The volume reports the mtime as the ctime, so the fingerprint did not change. The file was read before its replacement only after a restart.

**Fix.** A file with a weak identity whose ctime is not after its mtime is read by a job once its download is staged and it is unused. If it is found in use afterwards, the read is repeated.
New bytes become a conflict copy.

**Test.** `TestFileWithoutACtimeIsReadBeforeItIsDestroyed`, for files, packages and groups.

**Rejected or failed.** A read when the revision arrives misses an edit during the download, or by the application that delays it. A read in the engine's own goroutine would stop all deliveries for a large file.

**Cost.** Each replacement or removal on such a volume reads the file once more.

**Open.** Until then the edit is not uploaded, and status says `synced`: variant `idle`. Only the bytes show it, and reading a whole external disk for each status takes hours.
