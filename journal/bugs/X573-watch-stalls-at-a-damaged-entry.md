# X573: a watch stalls at a damaged entry

**Found by** an independent test of the fix of X160. A watch that reached an entry that 7b4767fc had damaged got heartbeats and no error.

**Cause.** The gateway took every error with status 500 for a transient one, and read the page again forever. The shard also failed the whole page, so the entries before the damaged one were not delivered.

**Fix.** The shard [rebuilds the entry](X603-damaged-entry-stops-devices.md). If it cannot, a page ends before that entry, and the stream that reaches it ends with `internal` and the shard's description.

**Tests.** `TestStreamEndsWithAnErrorAtADamagedEntry` and `TestReadEndsBeforeAnEntryThatCannotBeRebuilt`.

**Cost.** None.
