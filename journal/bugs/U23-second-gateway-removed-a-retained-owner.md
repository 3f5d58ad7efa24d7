# U23: a gateway that started late removed the owner whom a restore had kept

**Found by** an independent test of the fix of R34.

**Cause.** Only the gateway whose repetition was refused knew of the refusal.

**Fix.** That of [U20](U20-retention-applied-to-every-history.md), which records it in the cluster map.

**Tests.** `TestLastOwnerIsRetainedByTheHistoryAndNotByOneGateway` and `test/repro/recovery/U23-*`.
