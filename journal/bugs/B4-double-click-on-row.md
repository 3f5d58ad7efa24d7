# B4: a double click affected two rows

- **Found by:** A test of everyday use of the release.
- **Symptom:** The second click hit the row that moved up.
- **Fixed earlier:** Buttons ignore such clicks ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "a double click affects one row".
