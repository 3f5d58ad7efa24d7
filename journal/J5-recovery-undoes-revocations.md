# J5: a restore or forced recovery undoes revocations

The manual recorded this limit. A stolen token worked again after a forced recovery from a replica that had missed its revocation.

**Cause.** The revocation was only in the lost entries. Gateways and metadata nodes had it among their last 4,096 account changes, and dropped those with the old history.

**Fix, in part.** The recovery reads those changes from all running nodes first, and repeats every revoked device and every disabled or demoted user once the control group is back.
It finds them in the map. A killed node of a young cluster had that only in its Raft log, so nodes now flush their state when the gateways change.

**Still open.** A restore has no running node to ask. Removed members, revoked links and purges are in no other node's memory. A coordinator that crashes between the two steps
repeats nothing. Closing these needs a second durable copy of revocations outside the metadata nodes, which was not attempted.

**Test.** `TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen`. **Cost.** Up to 4,096 commands in a recovery.
