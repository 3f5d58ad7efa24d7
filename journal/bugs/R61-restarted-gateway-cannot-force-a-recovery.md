# R61: `force-recover` through a restarted gateway only said that the gateway was starting

**Found by** an independent test of the operator's tools. The message told the operator to wait for the quorum that the command was to restore. The runbook named `--seeds` only for when no gateway answers.

**Cause.** A starting gateway loads the accounts by a linearizable read, so without a quorum it can verify no token.

**Change.** The refusal is correct, and stays. Its message and the runbook now name `--seeds` and `--credentials`, which need no gateway.

**Rejected.** Verifying the token against a surviving replica: that may lack the token's revocation, and the request discards commits.

**Tests.** `TestStartingGatewayTellsAnOperatorHowToReachTheMetadataNodes` and `test/repro/recovery/R61-*`. **Cost.** None. The command retries for 30 s before it prints the message.
