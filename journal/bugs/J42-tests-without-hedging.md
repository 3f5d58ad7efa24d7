# The tests of corrupt copies and of erasure avoided hedged writes

**Found by** the project's own records.

They disable hedging, because a late copy made their own count of copies wrong.

`TestCommitCountsNoCorruptCopyOfAHedgedWrite` and `TestCompleteCycleErasesTheCopiesOfAHedgedWrite` force a hedge with a slow fsync, at the default hedge delay. The second purges and collects without waiting for the late write or the handoff. Neither found a bug.
