# S52: only plain files were resubmitted after a cluster restore

**Found by.** An independent test of the sync client.

**Symptom.** Packages and symlinks became conflict copies, conflicts were unlisted, and the executable bit was cleared.

**Cause.** Only the conflict of a file consulted the former history.

**Fix.** `engine/ancestry.go` serves every kind of document. Attributes are committed again if the device had already known the server's revision. A conflict copy finds its original by name.

**Test.** `TestEveryKindOfLostCommitIsResubmittedAfterAServerRestore`.

## Deletions and moves

**Fix.** A listed entry whose revision precedes the one that the device had, at another location, is moved again.

**Test.** `test/syncsim/lost_removals_test.go`.

**Rejected or failed.** Absence from the former tree proves no deletion: after two restores, the server may have files that the device never saw.
Repeating a move across the boundary of a package never converged in 1 of 1,000 seeds. Such a move, and one onto a path that is in use, leaves both entries.

**Open until the fork seq.** Deleted files returned. Repeating each deletion that the device had seen was built, and undone because of [S130](S130-repeated-deletion-after-a-restore.md).
No rule in a client can fix both. A plain deletion, and one that followed a copy to another namespace, leave the same entries in the journal that the device reads. The first must be repeated, and the second must not.

## Closed

The [fork seq](../fork-seq.md) replaces the fixes above. A lost deletion is held: the file does not return to the disk, and one confirmation deletes it on the server. The script now checks the hold, and then confirms it.

**Tests.** `TestLostDeletionsWaitForOneConfirmation` and `test/syncsim/random_restores_test.go`.
