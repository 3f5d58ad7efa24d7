# J30: a failed `gc run` or `force-recover` left no audit event

The manual recorded this limit. A cancelled `gc run` had trashed blocks, and the log did not show who started it.

**Cause.** Both events were written only after success.

**Fix.** A job stores its caller. The entry that ends it as failed or cancelled also writes `gc.run`, with the job's ID as its target.
A forced recovery of the control group writes `cluster.recover_control_group` in [the same batch](R17-revoked-token-works-during-recovery.md). Shards are recovered only after `cluster.new_history`.

Writing `gc.run` at the start was rejected, because a successful run's event names its epoch and its count of copies.

**Tests.** `TestJobThatEndsWithoutSuccessHasOneAuditEvent`, `TestForcedRecoveryKeepsTheRevocationsThatAGatewayHasSeen`. **Cost.** Two fields in a job of version 3.
