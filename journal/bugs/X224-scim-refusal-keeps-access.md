# X224: an invalid SCIM request kept a leaver's access

- **Found by:** An independent test of the connectors.
- **Symptom:** A deactivation or member removal got status 400 and was not applied if another attribute was null or had the wrong type.
- **Cause:** The library validates the whole request before it calls a store.
- **Fix:** Before any status 400, `applyRemovals` reads the request's steps without validation, and applies those that remove access. A replacement of the members is skipped if an element has no ID, because it would remove a member that it meant to keep. Applying removals before validation for every request was rejected: valid requests would have had two interpretations.
- **Test:** `TestSCIMRemovalsAndMatching`.
- **Cost:** None for a valid request.
