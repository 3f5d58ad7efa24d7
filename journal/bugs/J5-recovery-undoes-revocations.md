# J5: a restore or forced recovery undoes revocations

The manual recorded this limit. A stolen token worked again after a restore, or after a forced recovery from a replica that had missed its revocation.

**Cause.** The revocation was only in the lost entries.

**Fix, in two parts.**

1. A forced recovery reads the last 4,096 account changes from all running nodes, and [applies their revocations with the new membership](R17-revoked-token-works-during-recovery.md).
   It finds the gateways in the map. A killed node of a young cluster had that only in its Raft log, so nodes flush their state when the gateways change.
2. Every gateway stores the revoked devices, users, links and memberships in a file, and revokes them again in each new history. A starting gateway does so before it serves.
   Each record names one grant: an ID, or the time at which a user was enabled, promoted or added. Access that is given again is another grant, so a late or repeated replay cannot remove it.

| Option | Why not |
|---|---|
| A restore revokes every token | No device could resubmit the files that the restore lost |
| Replay a copy of the audit log | It does not show which events a shard's state already has |
| Identify a grant by its account version | Versions repeat in a new history |
| Keep the copy on storage nodes | They may not change accounts, and a revocation would have to wait for them |

That left out lowered roles, purges, and the loss of every gateway's disk. From cluster version 4 on, the [outbox](../revocation-outbox.md) covers them, and a new history is served only after the repetition.
The last administrator and a namespace's last owner keep their access.

**Tests.** `TestRestoreIsServedOnlyAfterStorageNodesHaveSuppliedTheRevocations`, `TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen`, `TestRestoreKeepsTheRevocationsThatAGatewayHasStored`, `TestForcedRecoveryKeepsMemberRemovalsAndInterruptionsOfAccess`.

**Cost.** A file of up to 100,000 records of each kind on every gateway, and fields in version 3. A revocation waits up to 0.5 s for those writes.
