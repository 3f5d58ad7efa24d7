# A13: a purged large file stayed readable by hash

**Found by.** An independent test of the block path.

**Symptom.** After the purge of a 96 MiB file that `tessera put` had saved, its blocks were still served by hash. In the release a commit of the hashes also
recreated the file.

**Cause.** The SDK stages checkpoint pages that no commit uses. They reference their blocks until a GC cycle expires them, and a purge did not remove them.

**Fix.** While a namespace has uncommitted pages, erasure marks each released block that is still referenced. Commands of bounded cost then remove the
uncommitted pages that hold a marked block, before the purge returns.

**Rejected.** Removing every uncommitted page of the namespace would restart unrelated uploads. Changing the SDK would not cover released clients or interrupted
uploads.

**Mistake.** The first version reported completion from the command that wrote the last marks, because a scan does not observe buffered writes.

**Tests.** `TestPurgeReleasesTheStagedPagesThatHoldItsBlocks`.

**Cost.** A temporary key kind in version 2. An upload in progress that shares a block with the purged file must send that page again.
