# X307: SCIM acknowledged removals that it ignored

- **Found by:** An independent test of the protocols against their specifications.
- **Symptom:** `"members": null`, and `active` behind a schema URI in lower case, got status 200 without effect.
- **Cause:** The library drops null attributes, and every unrecognized path counted as an attribute that is not stored.
- **Fix:** Null members are an empty list, and core URIs match in any case, also in a `PUT`. Only a well-formed path outside the core schemas' stored attributes is discarded. A member without an ID, a change of a user's `groups` and the removal of `active` had been ignored too, and are now refused.
- **Test:** `TestSCIMRemovalsAndMatching`.
- **Cost:** Those malformed requests now get status 400.
