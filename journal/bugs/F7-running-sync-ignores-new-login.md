# F7: a running sync ignored a new login

- **Found by:** A test of everyday use in office networks.
- **Symptom:** Sync stayed offline with its revoked token.
- **Fix:** [A disconnected sync adopts a login of the same user and cluster](../login-reload.md).
- **Verified by:** `TestRunningSyncAdoptsOnlyALoginOfTheSameUserAndCluster`.
