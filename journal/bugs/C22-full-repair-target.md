# Repair stopped at a full target

Found by a review of the release. A full member was never replaced.

The work that followed 596f63c had already fixed it; see [placement-by-bytes.md](../placement-by-bytes.md). Tests: `TestRepairFinishesElsewhereWhenItsTargetsFill`. The reproduction in `test/repro` passes.
