# S52: only plain files were resubmitted after a cluster restore

**Found by.** An independent test of the sync client.

**Symptom.** Packages and symlinks became conflict copies, conflicts were unlisted, and the executable bit was cleared.

**Cause.** Only the conflict of a file consulted the former history.

**Fix.** `engine/ancestry.go` serves every kind of document. Attributes are committed again if the device had already known the server's revision. A conflict copy finds its original by name.

**Test.** `TestEveryKindOfLostCommitIsResubmittedAfterAServerRestore`.

## Deletions and moves

**Fix.** The client stores each deletion that it sees, with its time and the file's versions. A listed entry with that file ID, one of those versions and an earlier time becomes the base, so the planner deletes it again, subject to the usual holds.
A listed entry whose revision precedes the one that the device had, at another location, is moved again.

**Test.** `test/syncsim/lost_removals_test.go`.

**Rejected or failed.** Absence from the former tree proves no deletion: after two restores, the server may have files that the device never saw.
Repeating a move across the boundary of a package never converged in 1 of 1,000 seeds. Such a move, and one onto a path that is in use, leaves both entries.

**Cost.** One key for each deleted entry, which is never removed. A restore no longer undoes deletions by itself. A crash during the listing loses the moves, and leaves both paths.
