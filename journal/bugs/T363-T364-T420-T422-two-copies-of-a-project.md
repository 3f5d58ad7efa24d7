# T363, T364 and T420 to T422: two copies of a project deleted moved files, and undid deletions

**Found by** independent tests of the fix for [T246](T246-move-between-two-copies-of-a-namespace.md).

**Symptom.** `mv` into a directory's own counterpart (T363) and `rsync --remove-source-files` (T364) deleted files for everyone. A `chown` (T420) or a crash (T421) in the other copy undid a deletion, and a suspended client blocked one (T422).

**Cause.** Such a move and a deletion leave the same disks. The client guessed from ctimes and from the other engine's flag, and each guess was wrong in one direction.

**Fix.** The guess is removed. The drive shows a synced project as a symlink, and with any other second copy of one user, a deletion waits for a confirmation. See [the decision](../second-copies.md).

**Test.** `TestSecondCopies` in `test/drive`, and the scripts T246, T363, T364 and T420.

**Cost.** One confirmation for the deletions of files that two copies have. Between the copies of two users on one computer, only a rename is recognized as a move.
