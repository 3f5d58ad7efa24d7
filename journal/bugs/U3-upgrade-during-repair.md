# An upgrade during a repair overcounted copies

**Found by** an independent test of the upgrade and the operator's tools.

**Symptom.** A second failure left blocks with one copy and raised no alarm.

**Cause.** Version 1 kept no record of the removed disk, so nothing counted as absent.

**Fix.** At a node's first start with a disk ID, it counts as a lost copy in each partition of which it is a member that is not complete.

**Tests.** `TestFirstStartAfterVersion1ChecksPartitionsAndCountsUnfinishedRepair`.

**Cost.** A member that had only restarted just before the upgrade is undercounted until it has reconciled.
