# H50: a renamed directory was taken for a restored backup

**Found by** seed 628 of `TestRandomOperationsOnStagedPackagesLoseNoContent`, at 247be6d.

**Symptom.** After a restart, deletions stayed held as "may come from a restored backup". Nothing had been restored.

**Cause.** A directory whose mtime precedes its ctime counts as restored with old times. A rename leaves the same two times.
Usually the scan follows a rename by the directory's identity, and its entries move with it. Here two directories were swapped during the first scan, after one parent had been listed and before the other was.
Each went to the node of its new path, whose entries were then missing from a directory with an old mtime.
The second fix of [S131](S131-import-undid-a-deletion.md) removed an exception for directories with new entries, which may be why the seed passed before it.

**Fix.** While the restore check is pending, the state records the identity of each directory that leaves its node, under the key `g`. Such a directory is no evidence of a backup at another node. The record survives a crash, which the seed needs.

**Test.** `TestDirectorySwapDuringTheFirstScanIsNotTakenForABackup`. Later changes gave seed 628 other operations, so the fix was also applied to 247be6d, where the seed then passes.

**Rejected or failed.**
- The first guess was that a crash during the restore check forgets which deletions the previous run had seen. It does, but a seen deletion has set the mtime of its directory, so it cannot cause this hold.
- Ignoring every directory with another identity would commit the deletions of a backup that is copied or moved into place.
- Ignoring a ctime after the start of the client fails after a crash, and for a restore that is still running.

## A rename between the scan and the check

Seed 2003329 of `TestRandomOperationsOnStagedPackagesAreReproducedExactly` swapped two directories after the scan. The check then read the times of the other directory.
It now verifies the identity of each directory, and runs again after a scan if one has changed. **Test.** `TestDirectorySwapBeforeTheRestoreCheckIsNotTakenForABackup`.
Seed 4000390 of `TestRandomOperationsWithOmittedPathsLoseNoContent` failed with the same hold before that change (21a4e700), and passes with it.
