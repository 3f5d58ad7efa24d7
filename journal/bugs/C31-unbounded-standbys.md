# Saves got 507 beside empty nodes

**Found by** an independent test of the block path.

**Symptom.** After 72 nodes had filled one by one, 172 of 1,024 partitions refused saves.

**Cause.** Full standbys kept their positions without a bound, and a gateway considers 32 nodes.

**Fix.** Placement keeps at most 32 members and standbys. Further full or down standbys become former members, which still serve reads and repair.

**Tests.** `TestStandbysStayBoundedWhileNodesFillOneByOne`.
