# Few complete GC cycles under faults had been checked

**Found by** the project's own records.

Only 7 of 129 cycles of the independent check were complete, and an incomplete one promises nothing.

`TestCompleteCycleErasesTheCopiesThatAConcurrentRepairMakes` scripts the failure that seed 3209 had shown: a purge, two emptied members, and cycles from the start of the repair. The first complete cycle must leave no copy, in each of four rounds. It found no bug. The repair is short, so a cycle does not always overlap it.

An independent check rejected it as evidence: it passed 12 of 12 runs with the fix removed. `TestCycleThatReportsCompletionLeavesNoGarbage` in the repair simulation does detect that.

`TestCycleIsIncompleteWhileARepairCarriesPurgedContent` now detects it on real processes. A bandwidth limit holds a 4 MiB block between its source and an emptied member until a cycle has erased the sources' copies. Without `repairs.hasRunSince` in the sweep, that cycle reports completion and the copy then arrives.
