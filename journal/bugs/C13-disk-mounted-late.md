# A disk that was mounted late lost segments

Found by a review of the release. A node on an empty mount point replaced the disk's first segment. Saves that a node acknowledged from an empty directory, which a later mount hides, raise alarms, and an [import](C37-identity-procedure.md) brings them back.

The work that followed 596f63c had already fixed it; see [data-directory.md](../data-directory.md). Tests: `TestDiskThatAppearsUnderARunningNodeStaysIntact`, `TestNodesWaitForTheirUnmountedDisks`. The reproduction in `test/repro` passes.
