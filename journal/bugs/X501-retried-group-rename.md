# X501: the retry of a group's rename undid a later one

- **Found by** an independent test of the core.
- **How it showed.** A retry with the same idempotency key gave the group its older name again.
- **Cause.** The command had no request ID.
- **Fix.** It derives one from the key. The response to a retry has the group's current name.
- **Tests.** `TestEarlierRequestRespectsALaterChange`, and the script X501.
- **Cost.** None.
