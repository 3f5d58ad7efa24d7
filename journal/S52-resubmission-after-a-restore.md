# S52: only plain files were resubmitted after a cluster restore

**Found by.** An independent test of the sync client.

**Symptom.** Packages and symlinks became conflict copies, conflicts were unlisted, and the executable bit was cleared.

**Cause.** Only the conflict of a file consulted the former history.

**Fix.** `engine/ancestry.go` serves every kind of document. Attributes are committed again if the device had already known the server's revision. A conflict copy finds its original by name.

**Test.** `TestEveryKindOfLostCommitIsResubmittedAfterAServerRestore`.

**Cost.** Lost deletions and moves are still not repeated.
