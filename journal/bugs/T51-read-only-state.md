# T51: `sync --once` gave no advice for a state that had become read-only

**Cause.** Only the creation of `.tessera` was checked, and that succeeds if it exists.

**Fix.** The client opens its lock file for writing first. If that is refused, the error names `tessera import`.

**Rejected.** Importing without asking. An import ignores the state, so it would return files that colleagues have deleted or moved, and make a conflict copy of each outdated one.

**Test.** `TestSyncProcess`, "--once names import if the state has become read-only".
