# S136: a device that was stopped during a restore brought back the old paths of moved files

**Found by** an independent test of the fix for S52.

**Cause.** After a change of history, entries were matched by path. An unedited file whose path the new history had vacated counted as new.

**Fix.** A listed file is bound to the local entry that had its file ID, if its history has a revision at that location from which the local file descends. That revision becomes the base, and the planner follows the move.

**Rejected.** Keeping the whole state if the cursor is in the part that both histories share: that fails for a device that stopped just after the backup.
Following deletions too: a file that returns is the lesser fault; see [S130](S130-repeated-deletion-after-a-restore.md). They remain part of S52.

**Tests.** `test/syncsim/later_moves_test.go`, whose random test passed 2,500 seeds, and `test/repro/S136-*`.

**Cost.** One request for each moved entry. A move into, out of or within a package still leaves both paths, and so does one that involves an excluded or selected path.
