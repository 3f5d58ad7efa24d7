# C90: a standby in the domain of a stopped member hides lost copies

**Found by** an independent test of the fix for [H20](H20-outage-explains-copies-that-never-existed.md). The bug predates that fix.

**Symptom.** Member A was down, and a standby in its domain took its saves. Member B lost its segments in a crash. Then member C lost its disk, and the standby stopped during the repair. The cluster was `healthy`, and `node remove` dropped the last copies of 833 of 1,000 files.

**Cause.** `recordDamage` finds copies in two domains, and `CountCopies` expects two, so B's suspicion ends. But that expectation has already subtracted the standby's domain for A, so the standby's stop does not lower it.

**The invariant.** `CountCopies` subtracts the absent domains from three. That is right only if, for every block, three sets of nodes span three domains together: the live members, standbys and unmerged nodes that have it, the unreachable ones, and `Lost`. A write establishes this, outages and reported losses preserve it, and a truncation breaks it. The fixes for C46, C47, C48, C60 and H20 compared two numbers at the time of the check, which says nothing about the next failure.

**Fix.** `Partition.IsOvercounted` tests the invariant, and a suspicion ends only if every block satisfies it. That includes a block with three copies of which one is on a merged former member.

**Tests.** `test/repro/storage/C90-*`, and `TestCountedCopiesExistAfterAnySequenceOfFaults`. It runs the real map edits, planner, shard and check over random outages, standby writes, truncations, quarantines, disk losses, removals and imports. After each event it compares the counted copies with the real ones. Without the fix, 4 of its first 500 seeds fail. It also found [four more defects](C100-further-overcounts.md).

**Not covered.** The model commits a save at once, and reports a suspicion together with the node's start. The check does not see a save that is between its write and its commit; only the reconciliation after the restart replaces its truncated copy.

**Cost.** After a crash during an outage, `unchecked_blocks` lasts until repair has replaced the lost copies. No format changes.
