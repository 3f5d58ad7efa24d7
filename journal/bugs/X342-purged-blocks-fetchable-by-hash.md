# X342: after an interrupted `purge --superseded`, its blocks could be fetched by hash

**Found by** an independent test of leads on permanent loss. With the gateway killed during the purge, a block of a version that gave 410 was served for 3.8 s.

**Cause.** The check for a pending erasure first tested `LastPurgeSeq`, which only the purge of a file sets.

**Fix.** The check reads only the shard's list of purging namespaces. It is a query, so it acts without a finalization.

**Test.** `TestNoBlockIsNamedByHashUntilASupersededPurgeHasReleasedItsPages`.

**Cost.** One more read of the shard state in each lookup by hash. It was not measured.
