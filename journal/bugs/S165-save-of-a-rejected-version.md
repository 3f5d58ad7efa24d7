# S165: a save of a rejected version replaced a colleague's revision

- **Found by:** An independent test of held changes.
- **Symptom:** An editor that had loaded a held file saved it after `--restore-deletes`, without a conflict.
- **Cause:** The rejection removed the local entry, so the download counted as a creation and left the base.
- **Fix:** The rejected content becomes the base of a file that was used.
- **Test:** `TestSaveOfARejectedVersionIsAConflict`.
- **Cost:** None known.
