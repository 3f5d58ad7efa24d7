# U22: after a cluster restore, a save that had deleted a member became a conflict copy

**Found by** an independent test of the operator's tools.

**Symptom.** A database whose log was checkpointed after the backup had its old rows on every device. So did a package whose save deleted a file.

**Cause.** The member returned without a base, so it counted as a concurrent change of its document.

**Fix.** A device records the versions of a member that is deleted in the same commit as a write to its package or group. Before a conflict, such a version from before the restore becomes its own base.
A deletion in a commit of its own is not repeated, because of [S130](S130-repeated-deletion-after-a-restore.md). Nor is a version that the device has not seen deleted.

**Failed attempt.** Without consuming the record, 1 of 1,500 random histories never converged: the check for stale saves withdrew the base, and it was set again.

**Tests.** `test/syncsim/deleted_members_test.go` and `test/repro/recovery/U22-*`.

**Cost.** One record of at most 2 KiB for each such member. If the device has written to the package without reading it, both versions are still kept as a conflict.
