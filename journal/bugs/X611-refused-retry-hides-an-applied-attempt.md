# X611: the SDK returned the refusal of a retry as definite

**Found by** reading the fix of [X103](X103-refused-change-is-applied-later.md).

**Cause.** An attempt got no definite answer, and its retry got 401, 403, 404 or 507. No shard records those, so the first attempt could have been applied, or be applied seconds later.

**Fix.** The SDK adds `ErrOutcomeUnknown` to that refusal, and commands print it. The code stays that of the refusal. With 503 in its place, a sync client would not learn of a revocation or a full quota from a request that met a failover.

**Test.** `TestUnrecordedRefusalOfARetryIsNotDefinite`.

**Cost.** None.

**Still open, and not attempted.** A commit that a leader has accepted can be applied long after the revocation of its device, if the shard loses its quorum just then. `Apply` cannot refuse it, because an entry has only the time of its proposal, and it may already be on a majority.
The revocation would have to wait for a barrier in every shard, and would then fail while any shard is down. The removal of a member is not affected, because it is in the same log.
