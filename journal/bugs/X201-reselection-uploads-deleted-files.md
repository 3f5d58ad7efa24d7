# X201: Selecting a directory again uploaded deleted and purged files

**Found by** an independent test of sync.

**How it showed.** Files that colleagues had deleted, renamed or purged returned, with no conflict.

**Cause.** The scanner dropped the base of an entry that the rules omit.

**Fix.** The bases stay in the state while the entries stay on disk, also for patterns of the ignore file. See [selection as a transaction](../selection-transaction.md). Entries that an earlier release deselected have no base, and still return as new files.

**Test.** `TestReselectedEntriesMergeWithTheirBases`.

**Cost.** One record, in the state and in memory, for each omitted entry that stays on disk. Sync state version 6.
