# T246: a move between two local copies of one namespace deletes the file

**Found by** an independent test of streaming and the background service.

**Symptom.** `mv ~/Films/a.mov ~/Tessera/films/a.mov` succeeded, and the file then disappeared from both. It stayed in the history.

**Cause.** Both paths are one file on the server. The destination has the same bytes as before, so it commits nothing, and the source commits a deletion.

**Fix.** The scanner flags a synced entry that an application has replaced or written ([T360](T360-move-to-a-lagging-copy-of-a-namespace.md) says for how long). The search for destinations asks the engine of the other copy for that flag, by file ID, and reads the stored state of a stopped one.
If it is set, the source cancels its deletion and downloads the file again. Nothing is committed, so the file keeps its ID, locks and links.
The search asks only about entries with the deleted name whose inode is the deleted one, or whose ctime is later than the source's last full scan. Other deletions do not depend on the other client. One overwrite cancels one deletion.

**Test.** `TestDrive/MovesBetweenCopies`: a rename, copies to and from the drive, a copy in place, a stopped destination, and four ordinary deletions of files with a recent ctime.

**Rejected, not built.**

| Evidence | Why not |
|---|---|
| The server entry at the destination has the deleted file's ID | It covers only a rename, and holds the deletion forever, because the destination has nothing to commit |
| A recent ctime alone | A download has one too, so a file that is created and soon deleted would return |
| The destination treats every new inode as an edit | After a restore from a backup, all its files would survive colleagues' deletions |

**Cost.** A file whose extended attributes or links an application changed in one copy returns once if it is deleted in the other within five minutes.
