# J39: two fault tests did not run

**Found by.** A reading of the project's own records.

**Symptom.** The black-box test of revocations was skipped without `-cluster`, and no multi-process test combined a forced recovery with a partitioned gateway.

**Fix.** `TestRevocationsHold` already starts its own cluster and pauses a gateway. `TestGatewayThatMissedAForcedRecoveryServesNoOldCursor` is new: the gateway reaches the
recovered shard before the control group, and must serve no cursor or commit of the old history. It found no bug.

**Second attempt.** An independent check showed that both tests survived the removal of what they were meant to test. The recovered shard's node relays the new map, so the gateway was never stale: the test now also sends the shard a read and a commit with the old history ID, and fails without the comparison in `CheckHistory`. `TestRevocationsHold` now also partitions a gateway. That alone detected nothing, because an isolated gateway cannot read a journal. With `/v1/me` among its reads, it fails if the account lease never expires.
