# T212: an unlisted directory returned after a move to an ignored path

**Found by** an independent test of the drive.

**Symptom.** The directory reappeared at its old path with a false conflict, and the moved one had no entries. A synced directory holds such a move until the user confirms it.

**Cause.** The engine installs nothing at an ignored path, so the move looked like the deletion of entries that the user had never seen.

**Fix.** The drive lists the whole subtree before a rename to an ignored path (`fusefs/ignored_moves_linux.go`). The move is then held, and its confirmation downloads the files.

**Test.** `TestDrive/UnlistedDirectoryIsIgnored` in `test/drive`.

**Cost.** That rename takes as long as a recursive listing, and fails offline unless everything is listed. Each rename of a directory reads the ignore file.
