# J34: commands split a namespace name at its colon

- **Found by:** A code review of the release.
- **Symptom:** `acme:2027:cut` addressed the namespace `acme`, or none.
- **Cause:** Only `namespace create` refuses such a name. The browser and the API accept it, and it may exist already.
- **Fix:** Every namespace whose name is a prefix of the argument, up to a colon, is a candidate. Several are decided by the rule for equal names
  ([namespace-names.md](../namespace-names.md)), so another user cannot redirect a command.
- **Test:** `TestNamespaceNameWithAColonIsNeverTakenForAnother`.
- **Correction:** That rule still chose silently. See [K31](K31-colon-name-precedence.md).
