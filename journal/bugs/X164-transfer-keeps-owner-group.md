# X164: a hand-over left owner groups

- **Found by:** An independent test of the metadata service.
- **Symptom:** `namespace transfer` called Ana an editor. She was still an owner through a group, promoted herself and removed the new owner.
- **Cause:** The SDK and the browser listed only users.
- **Fix:** Both also demote owner groups. The memberships that give the caller the role are demoted last, because each demotion needs it.
- **Test:** `TestTransferLeavesOneEnabledOwner`.
- **Cost:** One more request if a group is an owner. `former_owners` now also has entries of the form `group NAME`.
