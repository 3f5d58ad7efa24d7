# D14: a stale save through a temporary directory deleted a colleague's package

**Found by.** An independent test of the unreleased code.

**Symptom.** The save was committed as a deletion and a move, with no conflict.

**Cause.** Only rewritten files were compared with the read base.

**Fix.** The deletion of a document with an unread revision is canceled if another entry has taken its path, so the two conflict. Moves of packages wait like those of files. An entry that takes the path within 10 minutes of the committed deletion is listed as a conflict.

**Test.** `TestEveryKindOfStaleSaveIsAConflict`, which also checks each save after a reload.

**Cost.** The rename of a package waits for `--delete-delay`. A deletion with no successor still needs no read.
