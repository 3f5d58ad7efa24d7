# One shard stopped every namespace of a watch over HTTP

- **Found by:** An independent test of the unreleased code, as a lead.
- **Symptom:** Behind a proxy without WebSocket, one shard without a quorum stopped the deliveries of every watched namespace, for as long as the outage lasted.
- **Cause:** One stream carries all namespaces, and the gateway serves it only with a quorum of each shard.
- **Fix:** After such a failure the SDK asks which namespaces are unavailable and watches the others. It polls every second until they return, and reports the outage
  meanwhile.
- **Rejected:** One stream for each namespace, which multiplies the connections of healthy devices.
- **Test:** `TestWatchOverHTTPContinuesWhileAnotherShardHasNoQuorum`.
- **Cost:** The healthy namespaces still pause once, until the stream has failed. That pause was not measured against P7.
