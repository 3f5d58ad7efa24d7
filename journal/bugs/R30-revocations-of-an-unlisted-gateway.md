# R30: a forced recovery undid the revocations that only a new gateway had seen

Found by an independent test of the fix of [R17](R17-revoked-token-works-during-recovery.md). The gateway was replaced after the survivor had stopped, and a revoked token worked after the recovery.

**Cause.** The recovery asks only the gateways in the survivor's map.

**Fix.** The gateway [repeats its stored revocations](J5-recovery-undoes-revocations.md) itself. That leaves a moment between its reload of the accounts and the repetition, so it also refuses those devices and users until then.

**Test.** `TestGatewayRefusesRevokedGrantsUntilItHasRepeatedThem`. **Cost.** None.
