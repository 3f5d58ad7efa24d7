# R17: a revoked token worked during a forced recovery

Found by an independent test of the fix of [J5](J5-recovery-undoes-revocations.md). A revoked device created eight or nine tokens, which stayed valid.

**Cause.** The recovered control leader starts a new history by itself, and gateways then reload their accounts. The coordinator repeated the revocations only after its next poll.

**Fix.** The request that recovers the control group carries the revocations. Its source applies them in the same durable batch as the new membership, so the new epoch has no state without them.
They need no log entries, because all other replicas start from a snapshot. A crash of the coordinator no longer loses them.

Appending them to the log was rejected: a crash before the new membership would leave entries that no leader wrote in the old epoch.

**Test.** `TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen` now sends requests throughout the recovery. **Cost.** A field in a message of version 3.
