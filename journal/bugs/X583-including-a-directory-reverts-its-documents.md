# X583: Including a directory again reverted a document that only this device had changed

**Found by** an independent test of the selection fix, f3039cfa, which introduced it. It is fixed for databases and git repositories, and open for other packages.

**How it showed.** After a SQLite checkpoint, `git gc` or a save of a package in an excluded directory, `select --include` moved the user's version to a conflict copy.

**Cause.** Only entries on disk got their bases back. A member that the save had deleted counted as a remote creation in a locally changed document.

**Fix.** An absent member gets its base back, and so becomes a local deletion, in two cases: it is the log of a database whose size or mtime has changed, or it is beneath `objects` or `refs` of a repository that has a new pack file. Submodules and drives are not covered. As when offline, a log that a user deletes by hand beside a changed database is deleted on the server.

**Rejected.** Restoring the base of every absent member of a changed package. The manual tells users to delete excluded files to free space, and that cannot be told from a save that removes a picture. It would delete a library's media for everyone, so such a package still gets a conflict copy.

**Why it stays open.** Deleting `Data/photo1.jpg` to free space and then saving a new picture leaves the same files, inodes and times as a save that replaces the picture. The first must keep it on the server, and the second must delete it, so only the user can decide.
Downloading the absent members into the saved version avoids the conflict, but mixes two versions of a package. Neither was built.

**Test.** `TestReselectedDocumentUploadsASaveThatDeletedMembers` failed without the fix. `TestReselectedDocumentKeepsOtherAbsentMembersOnTheServer` covers the limits.

**Cost.** The records of absent logs, objects and refs stay while their document is omitted and on disk. Each repacked repository costs one pass over the records. No speed was measured.
