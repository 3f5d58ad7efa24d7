# X166: A repeated `restore --time DURATION` restored another state

**Found by** an independent test of the metadata service.

**How it showed.** The repetition exited with 0, with 4,096 of 40,000 files intact.

**Cause.** The duration counted from each start, and no message named the seq.

**Fix.** The command prints the seq, and records it in the user's cache directory until a restore of that path succeeds. The same duration is refused meanwhile. Reusing the seq silently was rejected, because the record may be days old.

**Test.** `TestIncompleteRestoreRefusesAnotherSeqForItsDuration`, `TestFileCommandsKeepOneState`.

**Cost.** None.
