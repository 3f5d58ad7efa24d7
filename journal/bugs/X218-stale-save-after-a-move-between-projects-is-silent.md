# X218: a stale save was silent after a move between projects

**Found by** an independent test of sync.

**Symptom.** A colleague edited a file that an application had loaded. After a move to another project, the save of that application replaced the edit with no conflict or mark.

**Cause.** The earlier versions were recorded in the state of the source. For the destination, the file was new and its own.

**Fix.** When a file with predecessors is deleted locally, the source records its size and mtime in the registry that the clients of a computer share. The destination looks there before it replaces a revision of its own, and a match gives a mark.
A message from the search for destinations was rejected, because that search does not see a destination that has already committed, or that is synced later. Content IDs were rejected, because an edited large file has other block boundaries in another namespace.

**Test.** `TestMovesBetweenProjects/StaleSaveAfterAMove` in `test/drive`, and the script X218.

**Cost.** The first save of such a file gets a mark even if it is not stale, because the earlier version is in another namespace. A save that the destination commits before the source has scanned the move is still silent.
