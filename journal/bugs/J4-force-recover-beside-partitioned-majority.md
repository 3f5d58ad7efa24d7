# J4: force-recover while the majority is only partitioned

The manual recorded this limit, and an independent test of server losses reproduced it. The majority kept acknowledging saves, which were erased when the partition ended.

**Cause.** Nothing checked that the absent nodes were stopped, and a replica deleted itself on seeing a newer epoch.

**Fix.**

1. The command refuses if [any witness](R12-force-recover-overrides-majority.md) reaches an absent node.
2. A majority needs a gateway to acknowledge a save. If a metadata node and a gateway are both absent, the command refuses.
   Stopped nodes look the same, so `--assume-stopped` overrides this check. The first version took a refused connection as proof of a stopped node, and a firewall that sends resets defeated it.
3. A recovered shard records its epoch in the map before it takes the new history ID. Replicas of an earlier epoch can then never take that ID, so a gateway that has it commits nothing to them.
4. A replica that the recovery left out first copies the node's log and database to `displaced-TIME/`, and an alarm names that directory.
   The first attempt copied only for a replica that was ahead of the source. The others had then deleted themselves, and the test could not start a cluster from the copy.

A majority that is cut off from every other node is not detected, and acknowledges nothing. What it committed earlier is left out, as if it were stopped, and kept by step 4.

**No fix is possible for a wrong `--assume-stopped`.** Take two runs in which the survivor receives nothing from any other node. In one they are destroyed, and the command must succeed.
In the other they serve behind a partition. They have a quorum, a gateway and storage, and cannot tell that partition from one dead node, so they must acknowledge saves.
The survivor sees the same in both runs, so it recovers in both, and two histories exist. Only the operator knows which run it is. Step 4 keeps the other history's commits, and devices resubmit their files.
The variant `assume-stopped` of the script shows it. `J4-force-recover-beside-unknown-gateway` shows the case without the flag, which R31 left.
Only a refusal whenever a metadata node is absent would close that. Every recovery would then need the flag, which also turns off the checks that do work.

**Tests.** `TestAbsentNodesMustBeUnableToAcknowledgeCommits`, `TestReplicasAheadOfAForcedRecoveryAreKeptAndUsable`, and that of R12.

**Cost.** While any gateway is down, the command needs the new flag. The copy takes the size of the Raft log, and hard links that keep the tables until the operator deletes them.
