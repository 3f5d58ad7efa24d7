# Purged content stayed in a partly unreadable segment

**Found by** the project's own records.

**Symptom.** `gc run` reported completion although such a segment is never rewritten.

**Cause.** Compaction skips it, because it may hold a last copy, and said nothing.

**Fix.** A start that skips sectors asks for a check of its partitions. Once no block lacks a copy, a full `gc run` rewrites the segment. Until then it lists the node as skipped.

**Tests.** `TestFullReclaimFailsWhileAnUnreadableSegmentKeepsCollectedBlocks`, `TestSegmentWithABadSectorIsRewrittenOnceEveryBlockHasItsCopies`.

**Many bad sectors.** Above 64 in one segment the scan gave up, to bound its time, and the node did not start. It now finds the end of each further run of bad sectors by exponential search (`TestStoreOpensWithAnyNumberOfUnreadableSectors`, `TestLongRunOfUnreadableSectorsCostsFewFailedReadsAndNoOtherBytes`).
The search can skip readable records between two runs. They count as lost, and the segment is kept until every block has its copies.
