# M42: the 0.1.0 sync client did not upload a recreated database

**Found by.** An independent test of the fix for [M25](M25-save-deletes-unseen-log.md).

**Symptom.** A database that was deleted and created again beside a persistent journal stayed `pending`.

**Cause.** The gateway recognized that client's edits, but not its creations.

**Fix.** It recognizes both.

**Not changed.** By reading, that client's rename of another database onto such a name has the shape of a move in the browser, so it stays `pending` until the log is deleted.

The inference was later deleted with its script, because it only served the sync client of 0.1.0. That client must be upgraded before the servers.
