# A1: a resumed gateway served revoked devices

**Found by.** A review of release 596f63c.

**Symptom.** 14 of 15 requests that waited in a paused gateway's sockets succeeded after their revocation.

**Cause.** The gateway used its cached accounts before its next heartbeat.

**Fix.** Made earlier: the leases of [revocation.md](../revocation.md). The original reproduction now has all 15 refused.

**Tests.** `TestResumedGatewayRefusesWhatWasRevokedDuringItsPause`.
