# W2: an imported node exits as removed

**Found by** CI. `TestLastCopyOnAStoppedNodeIsReportedAndImportedAfterAForcedRemoval` failed once: a node that started 61 ms after `node import` exited with "was removed from the cluster".

**Cause.** Every node refuses the calls of a removed node by its own cached map, and a node exits when its heartbeat is refused. A metadata node whose cache still held the removal therefore ended the imported node, which may hold the last copy of a block. The log has the authorizer's message, not the leader's, which shows which check refused it.

**Fix.** The cached map no longer refuses a heartbeat. Only the leader of the control group does, after a linearizable read. A removed node still gets no map and no accounts in the reply, and other methods stay refused, except the search for the leader ([H7](H7-removed-node-keeps-running.md)).

Waiting in the test until all caches had the import was rejected: an operator's script has the same race.

**Test.** `TestCachedRemovalAllowsOnlyLeaderDiscoveryAndHeartbeats` fails without the fix. `TestNodeIsRemovedOnlyAfterDrain` shows that a removed node still exits.

**Cost.** While the control group has no leader, a removed node keeps running instead of exiting. Its peers refuse all its other calls.
