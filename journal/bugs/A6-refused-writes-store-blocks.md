# A6: refused writes stored blocks

**Found by.** A review of release 596f63c.

**Symptom.** The bytes of a viewer's or non-member's PUT stayed on three nodes for four days.

**Cause.** Only the shard checked the role, after the blocks were written.

**Fix.** Made earlier: [strict-input.md](../strict-input.md). The original reproduction passes.

**Tests.** `TestRefusedWritesStoreNoBlocks` and `TestRoleLostThroughAnotherGatewayStoresNoBlocks`.
