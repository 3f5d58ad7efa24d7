# X413: a project was handed over to a disabled user

- **Found by:** An independent test of the browser.
- **Symptom:** The hand-over succeeded, and no owner could sign in.
- **Cause:** Setting a role checked only that the user exists.
- **Fix:** The gateway refuses the role of an owner for a disabled user, so the hand-over fails at its first step on every interface.
- **Test:** `TestTransferLeavesOneEnabledOwner`.
- **Cost:** A user who is provisioned as inactive must be enabled before becoming an owner.

## The lists

- **Symptom:** No list marked an owner who was disabled later.
- **Cause:** The lists came from the shard, which does not know the accounts.
- **Fix:** The gateway adds `disabled` to each member and `disabled_owners` to each summary from its account cache. The browser and the CLI show both.
- **Test:** The step "the lists show disabled owners and groups" of `TestPagesStateTheTruth`, in Chromium, and the script X413.
