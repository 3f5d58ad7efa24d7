# H4: editing a text file deleted a file beside it

**Found by.** An independent test of the unreleased work.

**Symptom.** Saving `brief`, which starts with "Project DUCK", deleted `brief-journal`.

**Cause.** Four letters counted as DuckDB's signature, either engine's suffixes applied to both, and the replaced version was not examined.

**Fix.** The signature includes two zero bytes of the version number. Both the old and the new version must be databases of the engine that uses the sibling's
suffix.

**Tests.** `TestDatabaseSaveDeletesOnlyTheLogOfItsBase`.

**Cost.** One more proposal and block read for a database that has such a sibling.

[M25](M25-save-deletes-unseen-log.md) later replaced the deletion with a conflict.
