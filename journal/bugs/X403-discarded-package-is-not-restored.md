# X403: restoring a discarded package did nothing

- **Found by:** An independent test of the browser.
- **Symptom:** After Keep copy, restoring the former package reported success, and committed nothing.
- **Cause:** The plan omits every member of a package that has another version at its path, and an empty plan counted as success.
- **Fix:** The check of X401 tells the user to rename the other version first. An empty plan is an error.
- **Test:** `TestNothingIsReplacedOrMisfiledUnasked`.
- **Cost:** None.
