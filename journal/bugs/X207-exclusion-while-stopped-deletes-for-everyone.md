# X207: An exclusion that no scan saw deleted files for everyone

**Found by** an independent test of sync.

**How it showed.** Exclude, delete the local copy and include again, all while sync was stopped.

**Cause.** `select` wrote only the binding. Only a later scan dropped the synced entries.

**Fix.** `Engine.SetSelection` scans under the old and the new selection and saves the state. `select` and the flags of `sync` open the engine of a stopped client for that. See [selection as a transaction](../selection-transaction.md).

**Test.** `TestExclusionWithoutAStepKeepsTheServersCopy`, `TestSelectionAndBindingCommands`.

**Cost.** Two full scans for a stopped or polling client, and a writable state. Not measured.
