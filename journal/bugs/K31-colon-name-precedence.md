# K31: a name with a colon still addressed another namespace

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** `films:2027:budget` was saved in the user's own `films`.
- **Cause:** The fix of J34 let the namespace that the user had created win.
- **Fix:** An argument that matches two names is refused, with both IDs.
- **Test:** `TestNamespaceNameWithAColonIsNeverTakenForAnother`.
- **Cost:** By sharing a namespace, another user can make one path need an ID.
