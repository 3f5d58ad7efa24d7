# V4: a complete PUT was discarded when its client closed the connection

**Symptom.** ffmpeg sends a chunked `PUT`, closes without reading the response, and exits with 0. The file did not exist.

**Cause.** `net/http` cancels a request's context at the end of its connection, and every step of a save used that context.

**Fix.** A save, or the revocation of a credential, runs in a context of the gateway (`httpapi/detachment.go`), from its start. Detaching only after the last read would be too late:
an HTTP/2 connection can end while the complete body is still buffered. A truncated body fails in its read, as before. The watchdog still ends a request without progress,
and a stopping gateway drains these requests too. Detaching every other mutation too was [a mistake](T26-abandoned-grant-undoes-revocation.md).
Requests on the channel stay cancelable, because the SDK always waits for the reply.

**Side effect.** A retry used to continue the verification that a proxy's timeout had canceled. The first attempt now keeps running, so all attempts of one key share one verification, with a lock for each batch.

A retried `force-recover` found the groups recovered by its own first attempt, and reported that it had changed nothing. Its coordinator now returns the last result for the same key.

**Limit.** A client that closes with unread input resets its connection, and its kernel discards what it has not sent. That body is truncated, and nothing is committed.

**Tests.** `TestAPI/request_outlives_its_connection`, `TestRetrySharesTheVerificationOfADisconnectedAttempt`, `test/repro/clients/V4-*`.
