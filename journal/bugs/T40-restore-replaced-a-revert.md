# T40: after a cluster restore, an earlier lost save replaced a lost revert

**Found by** an independent test of the [fork seq](../fork-seq.md).

**Symptom.** The backup has version 1. The lost commits are version 2 and a return to the bytes of version 1. A device that had stopped at version 2 resubmitted it, and every device downloaded it without a conflict.

**Cause.** Merges compare data. The reverting device saw no difference from the fork, and the stopped device took the revert for its own base. The same holds for a return to any lost version, and for a package member that was deleted and restored.

**Fix.** `fork/reverts.go` has three rules.

| Rule | Covers |
|---|---|
| A lost save with the data of the fork counts as an edit, and is committed. So does a file that was deleted and restored or recreated. | The reverting device returns last |
| A save in the new history conflicts with a lost save unless it is one of that save's ancestors, even if it has the data of the base. | The reverting device returns first |
| While a file has the data of a revert, its record keeps the undone versions. If one arrives, the revert is committed again, with a mark. | A return to a lost version, which the stopped device takes for its ancestor |

**Test.** `TestEarlierLostSaveDoesNotReplaceALostRevert`, and `TestRandomLostRevertsSurviveDevicesThatSawOnlySomeLostCommits`, which failed for 29 of 322 seeds before, and for none of 1,522 after.

**Rejected or failed.**
- Only keeping the record while the node is in sync. It gives no conflict for a new edit of version 2, or for a resubmitted deletion.
- Matching undone versions by their exact mtime. The hints omit a save that changed only the mtime, so 6 of 1,022 seeds still lost the revert.
- No mark in the third rule. A user can put an undone version back on purpose, with its mtime, and the journal looks the same.

**Cost.** A device that stopped at version 2 and returns last makes a conflict copy of it. A `touch` after the restore conflicts with a lost save that is not yet resubmitted.
