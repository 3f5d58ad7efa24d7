# M17: Cherokee names that differed by case coexisted

**Found by.** An independent test of the metadata path.

**Symptom.** Both spellings of one name were created in one directory.

**Cause.** `cases.Fold` of `golang.org/x/text` exchanges the two cases of these letters.

**Fix.** A lookup of a name with such letters also considers the other spellings among the directory's links, which it finds by prefix, letter by letter. The
exact spelling wins, so pairs that version 1 stored stay distinct.

**Rejected.** Correcting `api.FoldName`. Stored keys would need a migration, and a device would take an existing pair for one name. A device that has both
spellings locally gets a conflict for the second.

**Tests.** `TestCherokeeNamesThatDifferByCaseAreEquivalent`.

**Cost.** An apply rule of version 2, and up to four scans for each such letter of a name that is not found at once.
