# B6: the Links tab showed old paths and dead links

- **Found by:** A test of everyday use of the release.
- **Symptom:** A renamed target kept its path, and every link looked valid.
- **Fixed earlier:** The gateway lists the current path by file ID, and why a link does not work ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "links show their current path and whether they work".
