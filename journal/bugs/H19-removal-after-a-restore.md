# After a restore, `node remove` dropped last copies

**Found by** an independent check of recorded client histories.

**Symptom.** A node that had joined after the backup died during its handoff, and was removed without `--force`.

**Cause.** The restored table does not list the blocks that moved after the backup.

**Fix.** That of [the imported node](U13-removal-of-an-imported-node.md).

**Tests.** `TestNodeWithUnlistedBlocksIsNotRemovedWhileBlocksAreLostOrUnchecked`.
