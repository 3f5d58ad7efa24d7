# X410: a lowered role hid the access through a group

- **Found by:** An independent test of the browser.
- **Symptom:** Members showed a viewer, or an end date, while a group kept the user an editor.
- **Cause:** Only the command line compared the membership with the user's groups.
- **Fix:** After the change, a dialog names each group that gives a higher role or a later end.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** Up to two more requests for each change of a user.
