# B3: an upload after one's own change was a conflict

- **Found by:** A test of everyday use of the release.
- **Symptom:** After a restore or a rename, the next upload became a conflict copy.
- **Fixed earlier:** The page compared revisions. It now looks for another user's change of the content ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "an upload after one's own change is no conflict".
