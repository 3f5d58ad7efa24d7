# F3: no fallback when WebSockets fail

- **Found by:** A test of everyday use in office networks.
- **Symptom:** Sync stayed offline behind a proxy that passed every HTTP request.
- **Fix:** [The client leaves a transport that delivers nothing](../transport-fallback.md).
- **Verified by:** `TestDeviceFallsBackAndReturnsToTheChannel`.
