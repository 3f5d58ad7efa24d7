# C90: a standby in the domain of a stopped member hides lost copies (open)

**Found by** an independent test of the fix for [H20](H20-outage-explains-copies-that-never-existed.md). The bug predates that fix.

**Symptom.** Member A was down, and a standby in its domain took its saves. Member B lost its segments in a crash. Then member C lost its disk, and the standby stopped during the repair. The cluster was `healthy`, and `node remove` dropped the last copies of 833 of 1,000 files.

**Cause, by reading.** `recordDamage` finds copies in two domains, and `CountCopies` expects two, so B's suspicion ends. But that expectation has already subtracted the standby's domain for A, so the standby's stop does not lower it.

**No fix has been tried.** A candidate: copies in the domains of unreachable or lost holders must not confirm the count.

**Test.** `test/repro/C90-*`, expected to fail.
