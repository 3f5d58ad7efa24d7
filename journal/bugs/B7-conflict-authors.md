# B7: a conflict named the deleter on both sides

- **Found by:** A test of everyday use of the release.
- **Symptom:** The editor was not shown.
- **Fixed earlier:** The authors are derived from the history ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "a conflict with a deletion names both authors".
