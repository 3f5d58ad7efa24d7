# `healthy` with a dead node after an election

Found by an independent test of recorded client histories. A node without a report counted as live. Status now asks every storage node.

The work that followed 596f63c had already fixed it; see [counting-copies.md](../counting-copies.md). Tests: `TestStatusIsNeverHealthyAfterAllCopiesAreDeleted`. The reproduction in `test/repro` passes.
