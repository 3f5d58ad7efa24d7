# B2: another file of the same name was replaced

- **Found by:** A test of everyday use of the release.
- **Symptom:** A second camera card replaced the first one's files.
- **Fixed earlier:** A later mtime counted as an edit. Replacing now always asks ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "another file of the same name is not replaced without a question".
