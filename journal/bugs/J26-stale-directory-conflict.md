# J26: a directory conflict could not be resolved

- **Found by:** A code review of the release.
- **Symptom:** After a change beneath the directory, each deletion was refused.
- **Fixed earlier:** The card kept its first seq. Each confirmation now lists the directory again ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "keeping a deletion removes only the files that were shown".
