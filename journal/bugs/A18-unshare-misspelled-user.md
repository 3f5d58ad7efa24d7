# A18: `unshare` of a misspelled name succeeded

**Found by.** An independent test of access control.

**Symptom.** Exit status 0 and an audit event, while the member kept access.

**Cause.** A removal did not look up the user.

**Fix.** It gets `not_found`, as `share` does.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** Removing a user who does not exist is now an error.
