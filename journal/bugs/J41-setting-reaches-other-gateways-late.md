# J41: an acknowledged setting did not yet apply at other gateways

**Found by.** A reading of the project's own records: the access tests sent each change to every gateway.

**Symptom.** With one request for each change, another gateway still used the previous `sharing.max_link_lifetime`. Changes of users already applied at once.

**Cause.** The request returned once the control group had committed the setting.

**Fix.** It also waits until every gateway that is up has reported that map.

**Tests.** `TestAcknowledgedSettingOrUserChangeAppliesAtAnotherGateway`. The access tests send each change to one gateway again.

**Cost.** With several gateways a change of settings takes at least 100 ms, and waits until one that has just failed is marked down.
