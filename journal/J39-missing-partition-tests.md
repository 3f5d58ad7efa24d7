# J39: two fault tests did not run

**Found by.** A reading of the project's own records.

**Symptom.** The black-box test of revocations was skipped without `-cluster`, and no multi-process test combined a forced recovery with a partitioned gateway.

**Fix.** `TestRevocationsHold` already starts its own cluster and pauses a gateway. `TestGatewayThatMissedAForcedRecoveryServesNoOldCursor` is new: the gateway reaches the
recovered shard before the control group, and must serve no cursor or commit of the old history. It found no bug.
