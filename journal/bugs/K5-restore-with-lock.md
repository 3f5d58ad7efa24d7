# K5: one lock stopped a restore halfway

- **Found by:** A test of everyday use of the release.
- **Symptom:** It ended after 4,096 deletions, with nothing restored.
- **Fixed earlier:** A restore is planned first, and a lock refuses it before any change.
- **Verified by:** `TestRestoreWithALockedFileChangesNothing`, `TestRestoreSkipsAndReportsEntriesThatChangeAfterItsPlan`.
