# X600: a backup of version 4 undid a later purge of superseded versions

- **Found by** reading the fix of [X161](X161-restore-undoes-superseded-purge.md).
- **Cause.** The restored cluster is at version 4 until it has finalized itself. The gateway repeated the purge at once, by the rules of that version, so a reopened conflict or mark protected the version for good.
- **Fix.** A gateway that has served a later history below version 5 repeats those purges again when the cluster reaches it. The command then has a field of version 5, so a leader whose map lags refuses it, and the gateway retries.
- **Rejected.** Deferring the only repetition until version 5 would leave all purged versions readable in a cluster that its operator has not finalized.
- **Test.** `TestSupersededPurgeOfAVersionInAReopenedConflictIsRepeatedAtVersion5`.
- **Cost.** One more replay after the finalization. Until then such a version is readable, because the apply rule of version 4 is released.
