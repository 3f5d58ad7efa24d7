# S42: polling committed a half-saved package

**Found by.** An independent test of the sync client.

**Symptom.** A slow save arrived in two or three commits.

**Cause.** The quiet period covered only the members that a scan had found changed.

**Fix.** The package is compared with the disk before its commit.

**Test.** `TestPackageSaveIsOneCommitWithoutNotifications`.

**Cost.** One more listing of a package per save.
