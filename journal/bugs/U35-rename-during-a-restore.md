# U35: a rename during the outage of a restore was duplicated

**Found by.** An independent test of the operator's tools.

**Symptom.** A file or directory that was renamed while the cluster was stopped had both names afterwards. A case-only rename was undone.

**Cause.** Only entries at their committed locations kept their file IDs across a change of history. The others were matched by path.

**Fix.** An uncommitted move is recorded as the successor of the entry's last revision, and is repeated like a move that the restore has lost.

**Test.** `TestUncommittedMoveSurvivesAServerRestore`, and the script.

**Not changed.** If a colleague changes the entry after the restore and before this device returns, it keeps both names, as for a lost move.
