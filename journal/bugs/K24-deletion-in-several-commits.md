# K24: an undeletion returned only the last part of a directory

- **Found by:** An independent test of failures that users of similar systems report.
- **Symptom:** After a recursive deletion that took 8 s in a synced directory, `restore` returned 14 of 40 files and reported success.
- **Cause:** The sync client committed each deletion 3 s after it happened, so one `rm -r` became many commits. The restore used the state before the last one.
- **Failed attempt:** The command and the browser each guessed which earlier deletions belonged to it: those of the same device, back to a pause of a minute.
  That caused [K26](K26-undeletion-returns-stale-log.md), [K30](K30-undeletion-mixes-directories.md) and [K32](K32-device-undeletion.md), and the exemptions for those caused
  [K33](K33-dotted-directory.md) and [K34](K34-package-member-deletion.md). The journal does not record intent, so no rule over it is right.
- **Fix:** Sync no longer splits the deletion. Deletions in one top-level directory share their delay, so the directory is deleted in one
  operation. An undeletion reverses exactly one commit, and reports how many entries had been deleted from the tree before. The shard computes the plan (`GET undeletion`),
  and the command and the browser only commit it.
- **Rejected:** Going back to the last save without a time limit, which returns files that were deleted on purpose months before.
- **Test:** `TestSlowRecursiveDeletionIsOneCommit`, `TestContinuousDeletionsAreCommitted`, `TestUndeletionReversesOneCommitAndReportsTheRest`. Cases of `TestHistoryCommands`,
  `TestRestoreLeavesUnrelatedEntries` and `TestUndeletionAndConflicts` asserted the guess for separate deletions, and now assert the exact state.
- **Cost:** While deletions continue, each waits for up to 100 times `--delete-delay`. A recursive deletion is still split by a longer run, a pause above `--delete-delay`,
  a creation in the tree that is being deleted, or an earlier client. The undeletion then reports the other parts, and `--time` returns them all.
- **Proof for the pause:** A recursive deletion that pauses makes the same system calls, at the same times, as a deletion of one file and a later one of its directory. An undeletion must return that file in the first case, and must not in the second.
  No rule can do both. Leaving it deleted loses nothing, so `restore` does that, counts such entries, and names the latest ten. `K24-pause-splits-recursive-deletion` checks that each can then be restored.
