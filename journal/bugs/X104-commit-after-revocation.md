# X104: a change was committed 15 s after its credential was revoked

- **Found by** an independent check of recorded histories under faults.
- **How it showed.** A gateway was cut off while it sent a commit. The device was revoked elsewhere, and the commit was applied when the link returned.
- **Cause.** Only the gateway checks a credential, and a command never expired. A command of the control group was even repeated for 30 s without another check.
- **Fix.** Each attempt [expires](../late-requests.md), and the gateway checks the credential before the next one.
- **Tests.** `TestDelayedCommandIsAppliedOnlyIfItsSenderStillWaits`, `TestDelayedAccountCommandNeedsAnotherCheckOfItsRequester`, `internal/transport/route/expiry_test.go`, and the script X104.
- **Cost.** An attempt that takes over 2 s to arrive is sent again. Account commands expire only from cluster version 5.
