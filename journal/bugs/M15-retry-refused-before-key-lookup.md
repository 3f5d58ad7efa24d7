# M15: a retry of an applied request was refused before its key was looked up

**Found by.** An independent test of recorded client histories.

**Symptom.** A link's retry got 404 after a rename and 422 after a replacement, a purge's got 403 after `purge.enabled` was reset, and a namespace's got 422
after a transfer.

**Cause.** Each evaluated the current state first. A link's digest named the resolved file, and a namespace had no record.

**Fix.** A link's digest covers what was sent, and a refused request with a key still asks the control group for its receipt. A disabled purge asks the shard
for its record. The creation of a namespace is recorded.

**Tests.** `TestRetryReturnsItsResultAfterTheStateChanged`.

**Cost.** One more round trip for such refusals. The retry of a link that has ended since lacked its file and expiry until [M27](M27-retry-of-revoked-link.md).
