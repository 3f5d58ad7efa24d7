# B11: the cluster page stayed "Healthy" without answers

- **Found by:** A test of everyday use of the release.
- **Symptom:** With its gateway paused, the page showed "Healthy" a minute after a node died.
- **Cause:** Only a response changed the badge.
- **Fix:** A report expires 8 s after it was requested.
- **Test:** `TestClusterPageExpiresWhileItsGatewayIsSilent`.
- **Cost:** None.
