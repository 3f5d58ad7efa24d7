# X165: `purge --superseded` erased the only readable version of a file

**Found by** independent tests of the metadata core and of the operator's tools. One commit saved a file and deleted its directory. The purge then erased the version before, and the undeletion left the file out and exited with 0.

**Cause.** Any later revision with its own content counted as a successor, although no seq showed this one. The plan of an undeletion treated a purged version like a file that had already returned.

**Fix.** A successor must be in the tree as of its own revision. The list applies that at once, and the command from cluster version 5. An undeletion reports a purged version as left out.
The same loss had a second trigger: a last version with a lost block. The list now keeps all versions of such a file.

**Tests.** `TestSaveThatNoSeqShowsSupersedesNothing`, `TestVersion4PurgesAfterAHiddenSaveAndTheUndeletionNamesTheFile` and `TestVersionsOfAFileWhoseLastOneIsLostAreNotListed`.

**Cost.** One lookup for each ancestor of each successor. It was not measured.
