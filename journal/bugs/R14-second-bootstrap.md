# R14: a second bootstrap makes GC erase every block

Found by an independent test of server losses. After the metadata was lost, `cluster bootstrap` ran with an early copy of the init directory. The cluster was healthy and empty, and GC erased all blocks.

**Cause.** The only guard was a field in the operator's `bootstrap.json`.

**Fix.** A storage node says in its heartbeat whether its disk has segments. If the map does not know the node and the cluster is in its first history, another bootstrap wrote them, and the node is refused.
After a restore or forced recovery such a node may have joined in the lost part of the history, so it is admitted, and GC is suspended.

Only suspending GC was rejected, because its alarm tells the operator to resume it. The disk generation would not do as evidence, because version 1 has none.

**Test.** `TestStorageNodesWithBlocksRefuseASecondBootstrap`. **Cost.** A deliberate new bootstrap needs empty storage directories.
