# S166: a moved directory that merged with a new one lost its files

**Found by.** An independent test of the fixes.

**Symptom.** As D50, if the colleague had also created a directory at the destination.

**Cause.** The merge came first, and erased the move.

**Fix.** The move cancels the deletion before the merge.

**Test.** `TestMovedDirectoryKeepsItsFilesWhenItMergesWithANewOne`.

**Cost.** None known.
