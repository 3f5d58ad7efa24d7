# U37: a restore reverts changes that version 0.1.0 had synced

**Found by.** An independent test of the operator's tools.

**Symptom.** After a backup, the old client synced a chmod, a rename and a retargeted symlink. After its upgrade and a restore, the bit was cleared, the old name returned and the symlink was a conflict.

**Cause.** By reading: a change is repeated only if the restored revision is no newer than the time of the device's cursor, or is a recorded ancestor. The state of version 1 has no such time.

**Fix.** None. Two were examined, and neither was built before the release.
Comparing file IDs and revisions alone is unsound, because the new history reuses revision numbers: a colleague's later change would be undone.
Reading the entry at the cursor after the upgrade would supply the time, and is the fix to try.

**Test.** `U37-restore-reverts-changes-synced-by-release`, which fails.
