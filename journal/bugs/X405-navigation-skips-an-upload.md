# X405: a navigation skipped an upload

- **Found by:** An independent test of the browser.
- **Symptom:** Opening a folder while the replace prompt was open marked the file as skipped.
- **Cause:** Rendering a route closed every dialog, and a closed prompt means Skip.
- **Fix:** Prompts stay open across routes.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** None.
