# T200: a moved directory survived its deletion empty

**Found by** an independent test of the drive.

**Symptom.** An editor renamed a directory offline, without ever having opened it. A colleague deleted it. The renamed directory survived, but its files stayed deleted.

**Cause.** The planner keeps a moved directory by uploading its local subtree, and an unlisted directory has none.

**Fix.** Before the follower applies such a deletion, it lists the directory at the cursor and waits until the stubs are installed (`listings/rescue.go`). Only those downloads are planned meanwhile, because the remote tree may lack this device's last commit.

**Test.** `TestMovedUnlistedDirectorySurvivesItsDeletionWithEverythingInIt` in `test/syncsim`.

**Rejected.** Listing every directory that is moved here: the rename of a project would write a million stubs.

**Cost.** Other changes wait for the installation. After a minute without progress the deletion is applied, and the rest is only in the history.
The first version also waited for new members of a package on disk, which the planner never installs singly. That stalled the engine for the whole minute (T209). Such members, and entries that the server has moved in, are now left out.
