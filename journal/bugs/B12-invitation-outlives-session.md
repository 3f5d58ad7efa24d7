# B12: an invitation stated an expiry that did not hold

- **Found by:** A test of everyday use of the release.
- **Symptom:** An invitation from a browser session stopped working when that session ended, before its stated expiry.
- **Fixed earlier:** An invitation ends with its issuer on purpose, so the stated expiry is now at most the session's.
- **Test:** `TestInvitationOfASessionStatesTheSessionsExpiry`, which fails on release 596f63c.
