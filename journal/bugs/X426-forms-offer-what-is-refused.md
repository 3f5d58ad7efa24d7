# X426: forms offered what was then refused

- **Found by:** An independent test of the browser.
- **Symptom:** Viewers had buttons to resolve conflicts, a quota of 0.5 MB reopened as an invalid value, a label could exceed the server's limit, and a name with a trailing space was not found.
- **Cause:** The forms' checks differed from the server's.
- **Fix:** Conflict cards have buttons only for those who can edit, the quota reopens in a fitting unit, the label is checked in bytes, and names are trimmed.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** None.
