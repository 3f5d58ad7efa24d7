# R16: a restart undid the return to displaced replicas

**Found by** an independent test of the recovery procedures.

**Symptom.** After a restore, the operator forced a recovery of a node's displaced replicas, and started the other metadata nodes with their restored data.
After a restart of the recovered node, all files returned 404, including those saved since the recovery.

**Cause.** A forced recovery keeps the earlier lineage. The other nodes elected their own control leader. The restarted node received its map,
whose lineage supersedes the local one, and moved the only current replicas aside.

**Fix.** A map with a lower history number than the local control replica's displaces nothing. The event loop compares them, because a map can arrive
before the storage is open. The runbook now says to start the other nodes empty.

**Test.** `TestStaleMapOfARestoreDisplacesNoReplica` covers the Raft host. Only the reproduction script covers the comparison of history numbers.

**Cost.** Nodes that keep their restored data do not rejoin by themselves. Until the operator empties them, an alarm names them, and the cluster is unhealthy and can be unwritable.
