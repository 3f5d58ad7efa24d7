# X402: a restored file landed in an unrelated directory

- **Found by:** An independent test of the browser.
- **Symptom:** A file whose parent was deleted and whose grandparent was renamed returned to its former path, which belonged to a new directory.
- **Cause:** The plan followed only the parent, and otherwise used the former path.
- **Fix:** The plan and the Deleted listing follow the nearest ancestor that exists. The operation names that ancestor and a relative path, so the file keeps its ID, and no rule of a commit changes.
- **Test:** `TestNothingIsReplacedOrMisfiledUnasked`.
- **Cost:** A gateway of 7b4767fc still uses the former path during an upgrade.
