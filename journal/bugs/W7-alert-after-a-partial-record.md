# W7: an aborted download could end with "bad record MAC"

**Found by** one failure of `TestDownloadInProgressEndsWhenItsFileIsPurgedOrLeavesTheShareLink` in CI on a loaded machine.

**Cause,** from the source of crypto/tls. The fix of A14 interrupts a blocked write, which can leave a partial TLS record. `Close` then resets the deadline and sends an alert. If that completes the record, the client reports tampering instead of a truncated response.

**Fix.** A device's connection sends nothing after a failed write. Accepting the other error in the test was rejected, because the message misleads users.

**Test.** `TestConnectionSendsNothingAfterAFailedWrite` fails without the fix.

**Cost.** None.
