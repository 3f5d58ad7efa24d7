# J35: parked connections escaped the header timeout and eviction

**Found by.** A reading of the project's own records.

**Symptom.** A parked connection that sent one byte was held for 2 minutes and not evicted, and a direct request outlived its client.

**Cause.** The gateway's own HTTP/1.1 paths.

**Fix.** Made earlier: those paths were removed, and `net/http` serves every request.

**Tests.** `TestIdleConnectionThatSendsOneByteIsReplacedAtTheLimit` and `TestRequestOnAReusedConnectionEndsWithItsClient`, which fail on release 596f63c.
