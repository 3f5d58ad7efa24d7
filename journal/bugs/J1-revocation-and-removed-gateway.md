# J1: an acknowledged revocation missed a partitioned gateway

**Found by.** A reading of the project's own records.

**Symptom.** With a removed gateway still running beside a shard's quorum in a partition, a revocation got 204.

**Cause.** Confirmation by all gateways of the map sufficed, and the map's list omits removed ones. The other recorded trigger, voters that restart inside the
partition, was ended earlier by the leases of [revocation.md](../revocation.md); that was checked by reading only.

**Fix.** Once any gateway has been removed, a revocation also needs the confirmation of each shard, from which that gateway would renew its lease.

**Tests.** `TestRevocationIsNotAcknowledgedWhileARemovedGatewayServesAPartitionedShard`.

**Cost.** In such a cluster a revocation gets 503 while a shard has no quorum. It is stored, and applies at every reachable gateway.
