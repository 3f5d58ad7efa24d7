# After a restore, `node remove` dropped last copies

**Found by** an independent check of recorded client histories.

**Symptom.** A node that had joined after the backup died during its handoff, and was removed without `--force`.

**Cause.** The restored table does not list the blocks that moved after the backup.

**Fix.** That of [the imported node](U13-removal-of-an-imported-node.md).

**Tests.** `TestNodeWithUnlistedBlocksIsNotRemovedWhileBlocksAreLostOrUnchecked`.

**The script's set-up** needs partitions that are on new nodes only. With three old and six new nodes of equal weight, the old ones keep a third of the copies, and the planner
moves one member of a partition at a time. In a model of its balancer, six nodes that joined together left an old member in all 256 partitions, and six that joined in turn left 53 to 72 without one.
Both are balanced, with 83 to 87 partitions for each node. At weight 4 the old nodes keep about a ninth, and 169 or 172 partitions had none.
