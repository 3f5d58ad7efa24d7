# X520: `cp` and `mv` merged two versions of a package

**Found by** an independent test of the file commands.

**How it showed.** The destination got the members of both, with exit status 0.

**Cause.** The plan added to any existing directory what it lacked.

**Fix.** A package at the destination must have the same members, unless an earlier attempt of the move wrote it.

**Test.** `TestCopiesAndMovesKeepWholeDocuments`.

**Cost.** None.
