# U24: after an upgrade, the commands for a lost quorum failed through a gateway

**Found by** an independent test of the operator's tools. `status` named running nodes as awaited, and `force-recover` said that none answered.

**Cause.** A version 1 certificate names no role, so the role came from the cached map. A restarted metadata node has none until the control group has a leader.

**Fix.** Until then it takes the role from its own replica, which it already stores whenever the gateways change.

**Tests.** `TestLocalReplicaGivesRolesUntilALeaderSendsAMap` and `test/repro/recovery/U24-*`.

**Cost.** None. A metadata node without a replica of the control group still refuses such a gateway until that group has a leader.
The three commands still work, because a node with that replica relays the status and coordinates the recovery. `test/repro/recovery/U24-nodes-without-control-replica` checks that with seven nodes.
