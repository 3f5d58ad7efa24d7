# S162: a backup of a renamed directory counted as an import

**Found by.** An independent test of the fixes.

**Symptom.** A mirror deleted a colleague's newer file.

**Cause.** Vacancies were stored by path, so after the rename a deleted file looked new to the fix of S131.

**Fix.** They are stored by the file ID of the directory and the name.

**Test.** `TestBackupOfARenamedDirectoryIsNoImport`.

**Cost.** None known.
