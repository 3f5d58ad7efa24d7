# X584, X588: files with the name of a deleted one blocked or slowed its deletion

**Found by** an independent test of the fix that orders a move with a save.

**How it showed.** An edit of `notes.txt` in a stopped directory blocked the deletion of another project's `notes.txt` (X584). Deleting 2,000 files called `index.js` took quadratic time (X588).

**Cause.** Every unsent file with the name counted as a possible destination, and each was compared with every deleted file of that name.

**Fix.** An inode that was created before the deleted file left cannot be that file, and a copy into it has its size. Linux gives that birth time. The deleted files are indexed by name, size, stamp and path, and each list is assigned once per directory.

**Open.** A new file, or a save by rename, has a new inode with the same name. A move that is followed by a save leaves exactly that, so the deletion still waits. Exempting every path that the other project already has was rejected, because it takes half of a move onto an existing file for a deletion. macOS and Windows let a copy set the birth time, so they do not use it.

**Test.** `TestFileThatWasEditedInPlaceIsNoDestination` and `TestSearchForFilesWithOneNameIsLinear`.

**Cost.** None. The script X588 took 1.0 s of CPU time in one run.
