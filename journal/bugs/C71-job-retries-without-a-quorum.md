# Without a quorum, `fsck` and `gc run` outlasted the retry timeout by minutes

**Found by** an independent test of [the fix for gateway restarts](U11-jobs-across-gateway-restarts.md).

**Cause.** That fix also took an attempt that ended with `unavailable` for a wait for the job, and extended the deadline.

**Fix.** Such an attempt counts toward the timeout again.

**Tests.** `TestUnavailableClusterUsesUpTheRetryTimeoutOfAJob`.
