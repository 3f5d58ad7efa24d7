# A transient read error hid intact copies

**Found by** an independent test of the block path.

**Symptom.** After a few seconds of EMFILE, `node remove` finished at once and destroyed the only copies.

**Cause.** Listings and counts omitted an entry whose read had failed, so nothing read it again. An empty reply to a fetch counted as success.

**Fix.** A node offers its unreadable copies to its peers, and omits them only from what it need not replace. Each fetch reads them again.
A member does not report reconciliation while it lacks such a block, but copies all others. A handoff drops one only after all members have verified theirs, and GC marks them.
A read whose holders all have I/O errors gets 503 instead of `block_lost`.

**Tests.** `TestReconciliationCopiesTheRestAndWaitsForAnUnreadableLastCopy`, `TestUnreadableCopyBlocksADrainUntilTheMembersHoldIt`, `TestCopiesCountAgainWhenTheirReadErrorsEnd`.

**Rejected.** A retry loop on each node: the peers' fetches already retry, with a backoff, exactly the copies that matter.

**Cost.** A last copy that stays unreadable blocks the moves of its partition until its file is purged, its bytes are saved again, or its node stops.
