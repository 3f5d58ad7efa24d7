# T211: an unlisted directory replaced an unread revision silently

**Found by** running the same commands on a drive and on a synced directory.

**Symptom.** `rm -r d; mv e d`, with a colleague's unread revision in `d`, listed no conflict if `e` had never been opened.

**Cause.** The move of a directory is checked file by file, and an unlisted directory has no files on disk.

**Fix.** The departure of another device's change leaves a record for each ancestor of its path. A move waits until the directories whose new paths have such a record are listed and installed (`listings/moves.go`). The checks of a synced directory then apply unchanged.

**Test.** `TestUnlistedDirectoryMovedOverAnUnreadRevisionIsAConflict` in `test/syncsim`.

**Rejected.** Listing every moved subtree, in the drive or the engine: the rename of a project would write a million stubs, and in the drive it would fail offline.

**Cost.** One round trip for each level of such a path, and one empty record for each directory above it. The deletion of `d` can be committed before the move.
