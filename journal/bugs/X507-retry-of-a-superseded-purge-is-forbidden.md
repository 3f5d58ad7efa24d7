# X507: the retry of an applied purge of superseded versions got 403

**Found by** an independent test of purges. The response was lost, `purge.enabled` was reset, and the retry reported that purging is disabled.

**Cause.** The gateway checked the setting before it looked for a recorded result. The purge of a file did look.

**Fix.** While purging is disabled, both kinds return the recorded result of their key.

**Test.** `TestRetryOfASupersededPurgeReturnsItsResultAfterPurgingIsDisabled`.

**Cost.** One read for each refused request.
