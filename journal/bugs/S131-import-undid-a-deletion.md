# S131: `rsync -a` into a directory undid a deletion there

**Found by.** An independent test of the fixes.

**Symptom.** A file was deleted while sync was stopped, and a card was copied into its directory. The file returned.

**Cause.** The fix of J7 took any earlier mtime of a directory for a restore.

**Fix.** A copy that brings an entry which the server never had is no backup of that directory, so the deletion is committed.
Otherwise the deletion is held until a user confirms or rejects it, as in S133.

**Test.** `TestDeletionBeforeAnImportIsCommitted`, `TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides`.

**Cost.** A deletion before a copy that adds nothing needs a confirmation, and a real backup needs `--restore-deletes`.
A backup that has no older file, but has one that was never committed, counts as an import.

## The exception for imports is removed

**Symptom.** That last case deleted a colleague's newer files on the server, after `rsync -a --delete` from a backup.

**Cause.** Both actions leave a missing file, a new file and an earlier mtime of the directory. No rule can commit one and hold the other.

**Fix.** Both are held. The new entries are uploaded meanwhile, and the deleted file does not return.

**Test.** `TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides/*/deletion_beside_an_uncommitted_file`. The test and the script of the import now confirm the deletion.
[S133](S133-render-taken-for-a-backup.md) shows why no rule can do without that confirmation.

**Rejected or failed.** Committing only the deletions of files that this device wrote passes both scripts, but a mirror then still deletes the user's own newer work.

**Cost.** A deletion needs a confirmation if, while sync is stopped, a copy then sets the mtime of its directory to before the last commit of the deleted file.
