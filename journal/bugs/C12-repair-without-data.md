# Repair reported success without the data

Found by a review of the release. Reconciliation skipped holders that were down, so `node remove` dropped a last copy.

The work that followed 596f63c had already fixed it; see [counting-copies.md](../counting-copies.md). Tests: `TestLastCopyOnAStoppedNodeIsReportedAndImportedAfterAForcedRemoval`. The reproduction in `test/repro` passes.
