# U37: a restore reverts changes that version 0.1.0 had synced

**Found by.** An independent test of the operator's tools.

**Symptom.** After a backup, the old client synced a chmod, a rename and a retargeted symlink. After its upgrade and a restore, the bit was cleared, the old name returned and the symlink was a conflict.

**Cause.** By reading: a change is repeated only if the restored revision is no newer than the time of the device's cursor, or is a recorded ancestor. The state of version 1 has no such time.

**Fix.** The [fork seq](../fork-seq.md) needs no time. For a server without fork records, the device reads the entry at its cursor once after its upgrade, which supplies the time.

**Rejected.** Comparing file IDs and revisions alone is unsound, because the new history reuses revision numbers: a colleague's later change would be undone.

**Tests.** `U37-restore-reverts-changes-synced-by-release`, and `TestStateWithoutACursorTimeResubmitsItsLostChanges`.
