# T143: a synced subdirectory was bound to an older directory at its path

**Found by** an independent test of the fix for T50.

**Symptom.** The commits that a cluster restore lost had renamed `job` to `archive`, and created a new `job`. A device that synced only the new `job` returned first. Its saves ended up in `archive`.

**Cause.** The device bound to whichever directory had the last known path.

**Fix.** The state records the file IDs of the root's ancestors. Any other directory on the path must have been created after the fork seq. Otherwise the device waits, and its status names the older directory.
It continues when the device that made the move repeats it, or when a user moves the older directory.

**Test.** `test/syncsim/lost_subdirectories_test.go`, for a reused path of the directory and of its parent.

**Rejected.** Checking only the directory itself: it would be created inside an older parent, and follow that parent's repeated move.

**Cost.** If the lost commits deleted the older directory instead, a user has to move or delete it.
