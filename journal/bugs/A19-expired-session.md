# A19: an expired session's invitation and stream kept working

**Found by.** An independent test of access control.

**Symptom.** 7 s after the expiry the invitation created a device, and the stream received an entry.

**Cause.** Only a sweep, once a minute, turned an expiry into a revocation.

**Fix.** The control group compares the expiry with each command's time. A gateway keeps the next expiry, and ends the due sessions' streams before each
delivery. An invitation states its session's expiry if that is earlier than its own.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** An apply rule of version 2.
