# X528: Two opposite moves deleted a directory from both namespaces

**Found by** an independent test of the file commands.

**How it showed.** Both commands exited with 0.

**Cause.** A move committed nothing at an equal destination, so the other move found its source unchanged.

**Fix.** The move renames an equal directory and renames it back in one commit, as it did for a file. Each deletion then needs the other's claim to precede its own snapshot, which cannot hold for both. By reading, one case remains: the move of a subdirectory is delayed before its deletion while its parent is moved the other way.

**Test.** `TestCopiesAndMovesKeepWholeDocuments`.

**Cost.** One more commit for a move onto an equal directory.
