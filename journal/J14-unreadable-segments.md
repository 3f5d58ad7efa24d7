# Purged content stayed in a partly unreadable segment

**Found by** the project's own records.

**Symptom.** `gc run` reported completion although such a segment is never rewritten.

**Cause.** Compaction skips it, because it may hold a last copy, and said nothing.

**Fix.** Partial: a full `gc run` now lists the node as skipped, with the reason. A start that skips sectors asks for a check of its partitions.

**Tests.** `TestFullReclaimFailsWhileAnUnreadableSegmentKeepsCollectedBlocks`.

**Left.** The content stays until the sectors can be read or the disk is replaced. Above 64 unreadable sectors in one segment without a summary, the node does not start, and is replaced like a dead one.
