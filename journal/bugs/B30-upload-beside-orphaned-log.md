# B30: an upload beside an orphaned log failed without a reason

- **Found by:** An independent test of the fix for [M25](M25-save-deletes-unseen-log.md).
- **Symptom:** After `shots.db` was deleted and its log stayed, the browser said only that the name was refused.
- **Cause:** Without an original there is no conflict copy, and the page discarded the server's reason.
- **Fix:** The error includes that reason, which names the log and the next step.
- **Test:** `TestUploadBesideAnOrphanedLogNamesIt`.
- **Cost:** None.
