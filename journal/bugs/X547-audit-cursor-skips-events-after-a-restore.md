# X547: `audit --after` missed events after a restore

- **Found by** an independent test of the operator's tools. An export after its last seq lacked the restore and a new administrator.
- **Cause.** The new history reused the seqs of the lost events.
- **Fix.** From cluster version 5, the entry that starts a history raises the seq to the history number times 2^22. The limit of the log counts events instead of seqs, and a page names the seq that precedes it, with which the browser reads backward across the gap.
- **Rejected.** Refusing an old cursor needs a history ID in it, which released scripts do not send.
- **Tests.** `TestAuditCursorOfALostEventMissesNothingAfterARestore`, `TestAuditLogSkipsTheSeqsOfEarlierHistoriesAndKeepsItsLimit`, and the script X547.
- **Cost.** Seqs have 15 digits after a restore. A history of version 4 reuses seqs until its finalization. So do the events that a forced recovery applies together with the recovery of the control group, just before the history changes.
