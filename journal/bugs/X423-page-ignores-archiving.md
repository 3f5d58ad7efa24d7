# X423: an open page ignored archiving, and a failed one kept loading

- **Found by:** An independent test of the browser.
- **Symptom:** A page kept its buttons after Archive, and showed "Loading…" beneath an error.
- **Cause:** The page's poll compared only the role and the history, and a table's placeholder changed only after a success.
- **Fix:** The poll compares the archived state too, and placeholders are hidden while the page shows an error.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** None.
