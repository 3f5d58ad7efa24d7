# F1: a proxy's 4xx discarded an applied commit

- **Found by:** A test of everyday use in office networks.
- **Symptom:** After a lost reply, sync took a proxy's 404 for a refusal, and overwrote the user's next save.
- **Fix:** [Only a gateway's response settles a request](../foreign-responses.md).
- **Verified by:** `TestNoForeignResponseSettlesAnyCall`, `TestSyncKeepsAnAppliedCommitWhoseRetryExceedsTheBodyLimit`.
