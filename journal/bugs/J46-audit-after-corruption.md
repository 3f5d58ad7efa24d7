# `tessera-bench run` audited no copies after a corruption

**Found by** the project's own records.

It already did after a wipe or rollback. After a corruption it now runs `fsck` until that finds no damage, and then audits the disks (`TestRunAuditsCopiesAfterACorruption`).

**Unchanged.** Chaos gives no second storage node a disk fault for four rounds after a corruption: with the flipped bit, that would lose three copies, which no promise covers. `test/clock` covers skew, and the crash tests of the segments and the Raft log cover lost directory operations.
