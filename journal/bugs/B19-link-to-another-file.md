# B19: the dialog shared another file

- **Found by:** An independent test of the browser and access control.
- **Symptom:** After two renames, the link served the file that had taken the path.
- **Fixed earlier:** The request names the file ID ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** The reproduction script, and `TestActionsApplyToWhatWasShown`, "a dialog shares and locks only its own file".
