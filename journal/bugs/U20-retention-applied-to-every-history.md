# U20: a second restore revived a revoked administrator and a removed owner

**Found by** an independent test of the fix of R34, which caused it.

**Cause.** When a restore refused to revoke the last administrator or owner, the gateway deleted the revocation. That is right only for the histories that descend from that restore, and a newer backup does not.

**Fix.** The gateway keeps its record. The cluster map, which a backup contains, lists the retained access with an ID, and a gateway repeats no revocation that precedes that ID.
A second revocation of retained access carries the ID, so it is repeated.

**Rejected.** A new join time for the retained owner: a device has no such field.

**Tests.** `TestLastOwnerIsRetainedByTheHistoryAndNotByOneGateway`, `TestRetentionDoesNotCoverASecondRevocation` and `test/repro/recovery/U20-*`.

**Cost.** Fields in version 3. Each retained grant stays in the map.
