# T50: a synced subdirectory that was newer than the backup stayed offline

**Found by** an independent test of the [fork seq](../fork-seq.md).

**Symptom.** After a cluster restore, the device reported that its directory was no longer on the server, even after a colleague had resubmitted it. Its lost saves were not committed again.

**Cause.** The binding names the directory by file ID, and a resubmitted directory has a new one.

**Fix.** If the new history has no revision of that ID, the device binds to the directory at the last known path, and creates it if it is absent. It replays the journal from that directory's revision, so it follows what others have resubmitted and moved.
The binding is stored before the state. After a crash in between, the ordinary rewind finds the new root.

**Test.** `test/syncsim/lost_subdirectories_test.go`.

**Rejected.** Creating the directory whenever it is absent would undo a deletion in the new history.

**Cost.** The path may belong to an older directory, which caused [T143](T143-subdirectory-bound-to-older-directory.md).
