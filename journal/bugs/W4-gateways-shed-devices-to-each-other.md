# W4: busy gateways sent devices to each other

**Found by** a [30-minute run](../aged-cluster.md) of an unreleased build at 18,000 saves/s on separate machines.

**Symptom.** Without a fault, 333,662 saves failed and deliveries took up to 66 s.

**Cause.** A gateway that was 85 ms slower than its peers sent all its devices away, which slowed the others. A saturated tunnel of one load machine contributed.

**Fix.** A gateway keeps its devices unless its delay exceeds 250 ms for seconds while two thirds of its peers are much faster; see [moving devices](../admission-by-queueing-delay.md#moving-devices).

**Tests.** `TestGatewayShedsOnlyWhatItsPeersServeBetter` and `TestShortDelaysMoveNoDevice` cover the rule. `test/repro/delivery/C27-*` overloads twelve gateways, and [eight with 60,000 devices](C27-late-deliveries-under-overload.md#at-full-size) had no late delivery.

**What remains.** [Runs of up to two minutes on separate machines](../where-the-time-goes.md) had no cascade. The 30-minute run has not been repeated.
