# Last copies were not repaired while a domain was down

Found by a review of the release. A mass failure suspended all repair.

The work that followed 596f63c had already fixed it; see [node-availability.md](../node-availability.md). Tests: `TestLastCopiesAreRepairedWhileAWholeDomainIsDown`. The reproduction in `test/repro` passes.
