# Purged content stayed in a partly unreadable segment

**Found by** the project's own records.

**Symptom.** `gc run` reported completion although such a segment is never rewritten.

**Cause.** Compaction skips it, because it may hold a last copy, and said nothing.

**Fix.** A start that skips sectors asks for a check of its partitions. Once no block lacks a copy, a full `gc run` rewrites the segment. Until then it lists the node as skipped.

**Tests.** `TestFullReclaimFailsWhileAnUnreadableSegmentKeepsCollectedBlocks`, `TestSegmentWithABadSectorIsRewrittenOnceEveryBlockHasItsCopies`.

**Left.** Above 64 unreadable sectors in one segment without a summary, the node does not start, and is replaced like a dead one.
