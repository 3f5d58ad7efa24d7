# X505: `purge --superseded` erased the versions of a package in an open conflict

**Found by** an independent test of purges, with `tessera sync` and the CLI. Both versions that had conflicted gave `purged`.

**Cause.** The rules kept the two entries of a conflict. For a package those are directories, and only a file's own ID was compared with them. The log of a database had the same gap.

**Fix.** A version is also kept if an ancestor, or the database whose log it is, is in an open conflict, either where the version was saved or where it is now. The list applies that at once, and the command from cluster version 5.

**Test.** `TestOpenConflictKeepsTheVersionsOfItsWholeDocument`.

**Cost.** In a namespace with an open conflict, up to six walks of the ancestors for each version. It was not measured.
