# X582: a move between two synced subdirectories was blocked

**Found by** an independent test of the fix of T363, which caused it.

**Cause.** Any entry with the same name, size and mtime in another directory of the project counted as the same file on the server.

**Fix.** The entries of disjoint subdirectories are no counterparts.

**Test.** Only its script.
