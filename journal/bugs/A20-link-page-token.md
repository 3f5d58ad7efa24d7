# A20: a link's page token listed files that had left the directory

**Found by.** An independent test of access control.

**Symptom.** Page 2 showed a file that had been moved out 60 s earlier.

**Cause.** A page token names a seq, and had no expiry.

**Fix.** A link's listing takes only the position from the token, and reads the current state. An expiry would only have shortened the exposure.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** The pages of a link are not one snapshot.
