# T202: an unlisted directory looked empty once it was ignored

**Found by** an independent test of the drive.

**Symptom.** After a new ignore rule, or a move to an ignored path, a directory that had never been opened listed as empty without an error. `cp -r` then copied nothing.

**Cause.** A request for a directory outside the local tree succeeded, because the server normally has no part in one.

**Fix.** The state records the identity of each directory that leaves the local tree before it is complete. The next request for it fails, and removes the empty directory.

**Test.** `TestUnlistedDirectoryThatBecomesIgnoredNeverLooksEmpty` in `test/syncsim`.

**Cost.** A move of such a directory to an ignored path counts as the deletion of entries that the user has not seen. The directory therefore returns at its old path, with a conflict that calls it changed and deleted. The drive now lists it before such a move (T212).
