# T124: an unhealthy cluster claimed to survive a site's loss after its other copies had gone

**Found by** an independent test of sites.

**Symptom.** With one voter down, `survives_loss` stayed true for under a second after the segment files of both other sites were deleted, and until the next missed heartbeats after their nodes were paused.

**Cause.** The status asked the storage nodes to confirm their disks only before it reported `healthy`.

**Fix.** It also asks before it reports a `yes` for any site.

**Tests.** `TestUnhealthyClusterClaimsSurvivalOnlyForConfirmedDisks`.

**Cost.** The status of a degraded cluster with sites makes one more round of calls.
