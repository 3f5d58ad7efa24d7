# X121: a device waited for each gateway of a paused site

**Found by** an independent test of failover. With five gateways in a site, entries took up to 10 s.

**Cause.** A paused gateway accepts TCP connections, so each attempt cost a hedge delay of 1 s or more. The order of the gateways was random.

**Fix.** The response to the upgrade lists the gateways of the same site, and the device tries the others first. [The decision](../admitting-subscriptions.md) has the options and figures.

**Test.** `TestLossOfASite`.

**Cost.** One header in each upgrade. The devices of a single gateway that fails move to other sites, until balancing returns some.
