# S136: a device that was stopped during a restore brought back the old paths of moved files

**Found by** an independent test of the fix for S52.

**Cause.** After a change of history, entries were matched by path. An unedited file whose path the new history had vacated counted as new.

**Fix.** A listed file is bound to the local entry that had its file ID, if its history has a revision at that location from which the local file descends. That revision becomes the base, and the planner follows the move.

**Rejected.** Keeping the whole state if the cursor is in the part that both histories share: that fails for a device that stopped just after the backup.
Following deletions too: a file that returns is the lesser fault; see [S130](S130-repeated-deletion-after-a-restore.md). They remain part of S52.

**Tests.** `test/syncsim/later_moves_test.go`, whose random test passed 2,500 seeds, and `test/repro/sync/S136-*`.

**Cost.** One request for each moved entry. A move into a package still leaves both paths, and so does one that involves an excluded or selected path.

## Moves across the boundary of a package

A move out of a package is now repeated and followed, unless it takes another package along. The case `out of a package` of both tables of moves failed before.

Three designs ran the same 2,626 random restores, in which two devices change two packages, and one is stopped in half of the runs:

| Moves that are matched by file ID | Tree as before the restore | A member got a conflict name |
|---|--:|--:|
| None | 1,022 | 0 |
| Out of a package (chosen) | 1,119 | 0 |
| In both directions | 1,338 | 15 |

With the chosen design, no run lost a path or gained a conflict that it did not before. The last design was rejected, because a renamed member damages the document, and a returning path does not.
Moving nested packages too never converged in 1 of 2,000 seeds.

That left the old path after a move into a package, or of an excluded file. A stopped device also did not follow a move within a package.

## Closed

The [fork seq](../fork-seq.md) replaces these rules: every move is a local or a remote change against the tree at the fork. **Test.** `TestLostMovesAcrossAndWithinAPackageAreRepeatedAndFollowed`.
