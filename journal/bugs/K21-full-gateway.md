# K21: a call never left a gateway at its request limit

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** Commands failed with `overloaded` beside an idle gateway.
- **Cause:** No 429 caused a failover.
- **Fix:** The third 429 of a call does, within the existing limit on the rate of failovers. A deferral on the channel means that the cluster is overloaded, and causes
  none.
- **Rejected:** A failover at the first 429, which would add TLS handshakes to every short overload ([shedding-cascade.md](../shedding-cascade.md)).
- **Test:** `TestCallLeavesAGatewayThatStaysAtItsRequestLimit`.
- **Cost:** Reconnections while all gateways refuse for seconds. This was not measured under load.
