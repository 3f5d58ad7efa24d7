# T310: an upload link put a log beside another database

**Found by.** Following the editors' manual on a cluster of real processes.

**Symptom.** One sender uploaded `catalog.db`. A second uploaded another `catalog.db` with `catalog.db-wal`. The second database became `catalog (2).db`, and its log stayed beside the first, which SQLite would corrupt with it.

**Cause.** The shard took files for companions if their link and typed sender were equal. That holds for all senders who type no name, and for two versions from one sender.

**Fix.** A request names its `file_set`, and only files of one set become companions. The browser derives the ID from the names, sizes and modification times of the parts, so it is the same after a reload. The order of arrival cannot replace the ID, because files are sent in parallel and the small log usually arrives first.

**Test.** `TestUploadLinkPairsOnlyFilesOfOneFileSet` and `TestProtectedLinks`.
