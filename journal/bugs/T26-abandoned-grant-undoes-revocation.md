# T26: an abandoned grant undid a later revocation

**Cause.** Since [V4](V4-complete-request-of-a-closed-client.md) every mutation outlived its connection. A gateway that resumed after a pause read a fresh base version for a request
whose client had given up and revoked the access elsewhere. `user enable` did so before V4 too, because it was sent before `net/http` had noticed the close.

**Fix.** Only requests that name the revision or credential that they end are detached. The others poll their socket before each command, and so after the read of its base.
A client that is connected then has not given up before that read, and the base version refuses the command after any later change.

**Limit.** A close that a proxy or the network holds back cannot be seen, and a request on the channel or a reset HTTP/2 stream has only its context, which ends a moment after the frame arrives.
Such a request looks like one whose client still waits. `expected_role` gives a role change the client's own precondition.

**Tests.** `TestAbandonedGrantDoesNotUndoALaterRevocation`, `test/repro/access/T26-*`.
