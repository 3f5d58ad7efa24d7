# One timeout made a gateway count as isolated

**Found by** CI: the first put of a new, healthy cluster got 503, "this gateway cannot use storage nodes that are up".

**Cause.** A node counted as unreachable once its requests had failed for 3 s, measured from the start of the first one. A dial times out after 3 s and a silent connection after 5 s, so one timeout was enough, and the request was refused without a retry. The dial timeout also ran while the gateway itself was paused.

**Reproduction.** The same answer came in 2 of 4 clusters when the gateway was stopped for 3.2 s during its first dials, and in at least 2 of 4 that shared one core. Fsync delays of 1.5 and 7 s did not cause it. The CI log does not show which timeout expired there.

**Fix.** The dial timeout excludes pauses of the process. A node is unreachable no earlier than 1 s after its first failure, so the request is retried on a new connection. The only gateway of a cluster never refuses early, because the device has no other.

**Tests.** `TestPauseOfTheProcessDoesNotCountTowardTheDialTimeout`, `TestRequestsAreRetriedAfterAllConnectionsTimeOutOnce`, `TestOnlyGatewayRetriesUntilTheRequestTimeout`.

**Cost.** An isolated gateway starts to refuse up to 1 s later. A single gateway holds each request for `storage.request_timeout`.
