# T40: after a cluster restore, an earlier lost save replaced a lost revert

**Found by** an independent test of the [fork seq](../fork-seq.md).

**Symptom.** The backup has version 1. The lost commits are version 2 and a return to the bytes of version 1. A device that had stopped at version 2 resubmitted it, and every device downloaded it without a conflict.

**Cause.** Merges compare data. The reverting device saw no difference from the fork, and the stopped device took the revert for its own base. The same holds for a return to any lost version, and for a package member that was deleted and restored.

**Fix.** `fork/reverts.go` keeps one invariant: a resubmission never replaces a save of the new history without a conflict or a mark.

| Rule | Covers |
|---|---|
| A lost save with the data of the fork counts as an edit, and is committed. So does a file that was deleted and restored or recreated. | The reverting device returns last, and leaves a revision if it returns first |
| A save in the new history conflicts with a lost save unless it is one of that save's ancestors, even if it has the data of the base. | The reverting device returns first |
| A resubmission over an ancestor, or into a package that a staged upload has replaced, marks the revision that it replaces. The deletion of a member is held instead. | A return to a lost version, which the stopped device takes for its ancestor |
| While a file has the data of a revert, its record keeps the undone versions. If one arrives, the revert is committed again. | The same case, so that the last save is also the current one |

**Test.** `TestEarlierLostSaveDoesNotReplaceALostRevert`, and `TestRandomLostRevertsSurviveDevicesThatSawOnlySomeLostCommits`, which failed for 29 of 322 seeds before, and for none of 8,000 new seeds after.

**Rejected or failed.**
- Only keeping the record while the node is in sync. It gives no conflict for a new edit of version 2, or for a resubmitted deletion.
- Matching undone versions by their exact mtime. The hints omit a save that changed only the mtime, so 6 of 1,022 seeds still lost the revert.
- Relying on the last rule without the third. It passed 1,522 seeds, and then lost a revert in about 2 of 1,000. Its hints are by file ID, which a staged upload or a recreation changes, and a second stopped device can resubmit the same version again.
- Checking saves only while the journal is read. A recreated file is bound to its node later, and a package download ignores an edit that has the data of its base.

**Cost.** A device that stopped at version 2 and returns last makes a conflict copy of it. If it returns first, the later save marks its version, which is a conflict copy in a cluster that is not finalized. A `touch` after the restore conflicts with a lost save that is not yet resubmitted.
