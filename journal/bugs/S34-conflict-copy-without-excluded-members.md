# S34: the conflict copy of a package lacked excluded members

**Found by.** An independent test of the sync client.

**Symptom.** `resolve --keep copy` then removed the media for everyone.

**Cause.** Only what was on disk was uploaded.

**Fix.** The commit of the copy also copies, on the server, the files that this device leaves out. The exclusion applies to the copy too.

**Test.** `TestConflictCopyOfAPackageHasTheMembersThatItsDeviceExcludes`.

**Large packages.** Files beyond the operation limit of one commit were still left out. Such a copy is now staged (J8); see `TestStagedPackagesKeepExcludedMembersAndConflictLinks`.
