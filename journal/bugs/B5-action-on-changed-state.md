# B5: actions applied to state that was not shown

- **Found by:** A test of everyday use of the release.
- **Symptom:** "Keep deleted" removed new files, and "Break lock" broke the next lock.
- **Fixed earlier:** Both requests carry the state that was shown, and the state machine checks it ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** `TestActionsApplyToWhatWasShown`, "keeping a deletion removes only the files that were shown" and "only the lock that was shown is broken".
