# B1: failed uploads were out of view

- **Found by:** A test of everyday use of the release.
- **Symptom:** Every visible row said "Saved", and "Clear finished" erased the failures.
- **Fixed earlier:** The panel shows totals, lists failures first, and keeps them until they are retried or canceled.
- **Verified by:** `TestActionsApplyToWhatWasShown`, "failed uploads come first, stay and can be retried".
