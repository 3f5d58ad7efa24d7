# X414: an ended session was listed as valid

- **Found by:** An independent test of the browser.
- **Symptom:** The devices of a disabled user included a browser session with two weeks left.
- **Cause:** The list omitted only expired sessions.
- **Fix:** It also omits the sessions that a disabling has ended, also after the user is enabled again.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** None.
