# B8: a rename split an upload

- **Found by:** A test of everyday use of the release.
- **Symptom:** The files ended in two directories.
- **Fixed earlier:** Uploads and the page follow the file ID ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "uploads and the page follow a renamed folder".
