# X624: a failover tried every gateway of a paused site first

**Found by** an independent test of the fix of X121. With one site paused, the devices of a killed gateway in the other waited 15 s.

**Cause.** That fix put all gateways of other sites before those of the own one.

**Fix.** The order alternates between them, and starts with another site.

**Test.** `TestFailoverAlternatesBetweenOtherSitesAndTheOwnOne`.

**Cost.** If the own site is lost and the first gateway elsewhere fails too, the device spends one attempt on the lost site.
