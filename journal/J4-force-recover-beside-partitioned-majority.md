# J4: force-recover while the majority is only partitioned

The manual recorded this limit, and an independent test of server losses reproduced it. The majority kept acknowledging saves, which were erased when the partition ended.

**Cause.** Nothing checked that the absent nodes were stopped, and a replica deleted itself on seeing a newer epoch.

**Fix.**

1. The command refuses if [any witness](R12-force-recover-overrides-majority.md) reaches an absent node.
2. A majority needs a gateway to acknowledge a save. If an absent node and a gateway both neither answer nor refuse a connection, the command refuses.
   Machines that are off look the same, so `--assume-stopped` overrides this check.
3. A recovered shard records its epoch in the map before it takes the new history ID. Replicas of an earlier epoch can then never take that ID, so a gateway that has it commits nothing to them.
4. A replica that the recovery left out first copies the node's log and database to `displaced-TIME/`, and an alarm names that directory.
   The first attempt copied only for a replica that was ahead of the source. The others had then deleted themselves, and the test could not start a cluster from the copy.

A majority that is cut off from every other node is not detected, and acknowledges nothing. What it committed earlier is left out, as if it were stopped, and kept by step 4.

**Tests.** `TestAbsentNodesMustBeUnableToAcknowledgeCommits`, `TestReplicasAheadOfAForcedRecoveryAreKeptAndUsable`, and that of R12.

**Cost.** After a power failure of metadata and gateway machines, the command needs the new flag. The copy takes the size of the Raft log, and hard links that keep the tables until the operator deletes them.
