# S131: `rsync -a` into a directory undid a deletion there

**Found by.** An independent test of the fixes.

**Symptom.** A file was deleted while sync was stopped, and a card was copied into its directory. The file returned.

**Cause.** The fix of J7 took any earlier mtime of a directory for a restore.

**Fix.** A copy that brings an entry which the server never had is no backup of that directory, so the deletion is committed.
Otherwise the deletion is held until a user confirms or rejects it, as in S133.

**Test.** `TestDeletionBeforeAnImportIsCommitted`, `TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides`.

**Cost.** A deletion before a copy that adds nothing needs a confirmation, and a real backup needs `--restore-deletes`.
A backup that has no older file, but has one that was never committed, counts as an import.
