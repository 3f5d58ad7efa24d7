# X547: `audit --after` missed events after a restore

- **Found by** an independent test of the operator's tools. An export after its last seq lacked the restore and a new administrator.
- **Cause.** The new history reused the seqs of the lost events.
- **Fix.** From cluster version 5, the event of a restore, or of a forced recovery of the control group, raises the seq to the history number times 2^22. The limit of the log counts events instead of seqs, and a page names the seq that precedes it, with which the browser reads backward across the gap.
- **Rejected.** Skipping in every map change with a new history number missed the events of the recovery itself, and changed the outcome of stored entries. Refusing an old cursor needs a history ID in it, which released scripts do not send.
- **Tests.** `TestAuditCursorOfALostEventMissesNothingAfterARestore`, `TestAuditLogSkipsTheSeqsOfEarlierHistoriesAndKeepsItsLimit`, and the script X547.
- **Cost.** Seqs have 15 digits after a restore. A history that starts at version 4 still reuses seqs, because that apply rule is released.
