# T240: a purge leaves the rewritten blocks of a render

**Found by** an independent test of streaming and the background service.

**Symptom.** A render of 40 MiB rewrote its header before its close, and was purged. Nine of its ten streamed blocks returned 404. The first, with the earlier header, was still served by its hash.

**Cause.** A purge removes the staged pages that share a block with the file. That page had only a block of no revision.

**Decision.** The guarantees now state it. Only a member who received the announcement knows the hash, and that member could already fetch the bytes. The page expires after `gc.grace_period`, as early as the file's own blocks.
