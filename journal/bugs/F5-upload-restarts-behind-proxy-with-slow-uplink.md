# F5: uploads restarted behind a proxy with a slow uplink

- **Found by:** A test of everyday use in office networks.
- **Symptom:** Blocks in the proxy's buffer timed out, and were sent again and again.
- **Fix:** [The client measures the uplink first](../buffering-proxies.md).
- **Verified by:** `TestRequestInAProxysBufferIsSentOnce`.
