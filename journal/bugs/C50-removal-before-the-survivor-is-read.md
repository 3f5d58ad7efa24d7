# `node remove` dropped the only valid copy before repair found bit rot

**Found by** following a lead from an independent test.

**Symptom.** One member was dead and one had a corrupt copy. The third was stopped and removed without `--force`, and the file became unreadable.

**Cause.** One complete member sufficed for a removal, although nothing had read its copies.

**Fix.** A removal needs two counted copies in each partition that has not merged the node. Repair makes the second, and verifies every block on the way.

**Tests.** `TestRemovalWaitsUntilRepairHasCopiedTheOnlySurvivor`.

**Cost.** With two dead holders, `node remove` is refused until repair has made a second copy. That repair starts without a removal.
