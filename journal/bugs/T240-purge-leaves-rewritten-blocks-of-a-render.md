# T240: a purge leaves the rewritten blocks of a render

**Found by** an independent test of streaming and the background service.

**Symptom.** A render of 40 MiB rewrote its header before its close, and was purged. Nine of its ten streamed blocks returned 404. The first, with the earlier header, was still served by its hash.

**Cause.** A purge removes the staged pages that share a block with the file. That page had only a block of no revision.

**Fix.** A page that an announcement stages is flagged, and the sweep of any purge of a file removes all such uncommitted pages of the namespace. At first the guarantees only stated the exception.

**Cost.** Another render that is in progress loses its checkpoints. Its sender still has the tokens, and sends those blocks again only if it restarts before the commit. Receivers already deleted all prefetches at a purge.

**Rejected.** Linking a page to its file by upload ID needs that ID in the commit and in every revision, and misses a stream that was abandoned or restarted before the save.

**Test.** `TestPurgeRemovesAnnouncedPages` in the journal, and `TestPurgeEndsAccessToRewrittenBlocks` through the HTTP API.
