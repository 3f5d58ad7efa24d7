# X413: a project was handed over to a disabled user

- **Found by:** An independent test of the browser.
- **Symptom:** The hand-over succeeded, and no owner could sign in.
- **Cause:** Setting a role checked only that the user exists.
- **Fix:** The gateway refuses the role of an owner for a disabled user, so the hand-over fails at its first step on every interface.
- **Test:** `TestTransferLeavesOneEnabledOwner`.
- **Cost:** A user who is provisioned as inactive must be enabled before becoming an owner.
