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
The outcome destroys nothing. The recovery suspends garbage collection, so the blocks stay too. The variant `assume-stopped` of the script passes the wrong flag,
tries a collection with zero periods, returns to the displaced replicas as the runbook describes, and reads every acknowledged file.

## A gateway that the survivor does not know

Check 2 used the survivor's map, so a gateway that joined behind the partition defeated it ([R31](R31-majority-with-a-new-gateway.md)). From cluster version 4 the map marks a new gateway as unannounced,
and it serves only once one of these has stored its ID and address in `gateways.json`:

- every metadata node that is not removed, or
- one announced gateway.

A witness reports what it has stored, and the recovery asks those gateways in turn. By induction on the order of announcements, every serving gateway is at the end of a chain that starts at any survivor.
The recovery either follows that chain, and the gateway reports the metadata nodes that it reaches, or it finds a gateway absent and refuses.

| Option | Verdict |
|---|---|
| Refuse whenever a metadata node is absent | Every recovery would need the flag, which also turns off the checks that work |
| Wait for every metadata node only | After the loss of a site no gateway could be added until its metadata nodes were replaced |
| Stop waiting for a node that is down or out | That node is the survivor of the other run |
| Rely on the other gateway's cached map | It forgets that in a restart. Counting a restarted gateway as absent would make every recovery after a power loss need the flag |

A new gateway still waits if a metadata node and all announced gateways are unreachable. That is exactly the view from the majority in the script, so only the operator can end it: by `node remove`, or by reusing a lost gateway's ID.
The argument assumes that the nodes of the chain keep their disks. If one has lost the file, the result is that of a wrong flag.

**Tests.** `TestForceRecoverLearnsOfAGatewayThatJoinedWithoutItsSurvivor`, `TestAbsentNodesMustBeUnableToAcknowledgeCommits`, `TestReplicasAheadOfAForcedRecoveryAreKeptAndUsable`, and that of R12.

**Cost.** While any gateway is down, the command needs the new flag. The copy takes the size of the Raft log, and hard links that keep the tables until the operator deletes them.
