# D57: a second open hid a read

**Found by.** An independent test of data loss on the devices.

**Symptom.** The document had no base, so a stale save replaced a colleague's revision.

**Cause.** inotify names no descriptor. The close of the second one ended the wait for the first read.

**Fix.** Before a document without a base is replaced, its atime is checked, as at start-up.

**Test.** `TestReadThatOnlyTheAccessTimeShowsGivesABase`.

**Rejected or failed.** Counting opens is unreliable, because the kernel merges equal consecutive events.

**Cost.** One `lstat` for each file of such a document. A volume without access times still misses that read.
