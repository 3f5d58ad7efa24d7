# F6: a refused proxy password was retried

- **Found by:** A test of everyday use in office networks.
- **Symptom:** Sync sent it 150 times in 30 s, which locks accounts.
- **Fix:** [The refusal is remembered](../transport-fallback.md#refused-proxy-credentials).
- **Verified by:** `TestRefusedProxyPasswordIsWithheldUntilItsRetryTime`.
