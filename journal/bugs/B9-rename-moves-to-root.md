# B9: a new name moved the file to the root

- **Found by:** A test of everyday use of the release.
- **Symptom:** The form took the name for a whole path.
- **Fixed earlier:** It has separate fields, and a rename names the parent by ID ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "a new name keeps the folder".
