# H15: replaced voters renewed a partitioned gateway's lease

**Found by.** An independent test of access control in partitions.

**Symptom.** 15 s after an acknowledged revocation, that gateway still listed the namespaces of the token.

**Cause.** A majority of the voters in its old map renewed its lease, although the shard had replaced them and they lacked the revocation.

**Fix.** The shard must also answer a linearizable read.

**Rejected.** Requiring a confirmed feed, because the delivery of a feed itself waits for the lease.

**Test.** `TestOnlyTheVotersOfALiveShardRenewALease`.

**Cost.** While a gateway cannot reach the control group, it sends each shard one read about every 2 s.
