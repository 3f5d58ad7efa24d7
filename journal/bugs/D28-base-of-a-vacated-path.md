# D28: the base of a deleted path was forgotten

**Found by.** An independent test of the sync client.

**Symptom.** A stale save replaced a colleague's new file at that path, after a restart or after the directory had been moved and deleted.

**Cause.** These bases were only in memory, and the read path of a moved document ended with its node.

**Fix.** Both are stored by path.

**Test.** `TestRevisionStaysUnreadUntilItIsRead`.

**Cost.** The state gains the key `u`. Each new or moved document costs one lookup.
