# X425: the Cluster page said Healthy with a gateway down

- **Found by:** An independent test of the browser.
- **Symptom:** The badge said Healthy, and only the node's row showed the failure.
- **Cause:** The server's health covers stored data, of which gateways hold none.
- **Fix:** The badge counts the gateways that are down. The field `healthy` keeps its meaning, because procedures wait for it.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** None.
