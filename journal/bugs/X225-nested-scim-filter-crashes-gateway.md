# X225: a nested SCIM filter ended the gateway

- **Found by:** An independent test of the connectors.
- **Symptom:** 125,000 opening parentheses overflowed the stack. `name eq "x"` gave status 500.
- **Cause:** The recursive parser had no limit, and the library panics when it compares an object.
- **Fix:** A filter has at most 8 KiB and 200 opening parentheses, and a path 8 KiB. A comparison of an object is an invalid filter.
- **Test:** `TestSCIMRemovalsAndMatching`, `FuzzFilter`.
- **Cost:** The limits.
