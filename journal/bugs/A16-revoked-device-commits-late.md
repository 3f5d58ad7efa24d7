# A16: a revoked device's waiting upload was committed

**Found by.** An independent test of access control.

**Symptom.** A PUT that waited for a paused storage node replaced the file 3 s after its device's revocation.

**Cause.** The last check of the credential was at the end of the body.

**Fix.** The shard client checks the credential before each attempt to send a user's command, which also covers locks, members, purges and the wait for a
leader. If an earlier attempt has an unknown outcome, the answer is 503 and not 401.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** One more token lookup for each command.
