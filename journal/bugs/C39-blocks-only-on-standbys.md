# Blocks that were only on standbys were never repaired

**Found by** an independent test of durability on the servers.

**Symptom.** With three full members, the standbys died in turn, and the copies fell to none.

**Cause.** Only members pull, and a full member was replaced only if it had never been complete. The refusal of the last removal came with [counting copies](../counting-copies.md).

**Fix.** A full member that has not reconciled moves to a node with space once a holder is out, removed, draining or overdue, or has lost copies.

**Tests.** `TestBlockThatIsOnlyOnStandbysIsRepaired`.

**Rejected.** Moving as soon as a holder is down: every reboot would move the partitions of full nodes.

**Cost.** Up to three whole copies of a partition move, one after another.
