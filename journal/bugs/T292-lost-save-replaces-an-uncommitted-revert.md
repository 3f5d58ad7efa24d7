# T292: a lost save replaced an uncommitted revert

**Found by.** New seeds of the sync simulation (8100020, with a drive).

**Symptom.** A user moved an older copy of a file back, with its mtime, and the cluster was restored before that commit. A colleague's device then resubmitted the newer, lost version over it.

**Cause.** To the colleague, the commit looked like the resubmission of the older version. The record that answers this for [T40](T40-restore-replaced-a-revert.md) covered only reverts that the former history had acknowledged.

**Fix.** The rewind also records a revert for an uncommitted local entry that has the data and mtime of an earlier version, or only its mtime while it is unhashed.

**Test.** `TestLostSaveDoesNotReplaceAnUncommittedRevert`.
