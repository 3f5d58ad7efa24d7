# Disks that were empty at the upgrade went unnoticed

**Found by** an independent test of the upgrade and the operator's tools.

**Symptom.** The cluster was `healthy` with unreadable files.

**Cause.** Version 1 recorded no disk ID to compare with.

**Fix.** A node's first start with a disk ID makes its partitions suspect. The check also finds blocks that version 1 had already lost.

**Tests.** `TestFirstStartAfterVersion1ChecksPartitionsAndCountsUnfinishedRepair`.

**Cost.** An upgraded cluster is healthy only after an automatic `fsck --quick`.
