# X230: a SCIM filter did not find names with escapes

- **Found by:** An independent test of the connectors.
- **Symptom:** `STUDIO\ana` had no match, and its `POST` got status 409.
- **Cause:** The parser leaves JSON escapes in strings, and accepts only upper-case digits after `\u`.
- **Fix:** Filters and the paths of a `PATCH` get upper-case digits before parsing, and their strings are decoded after it.
- **Test:** `TestSCIMRemovalsAndMatching`, `FuzzFilter`.
- **Cost:** None.
