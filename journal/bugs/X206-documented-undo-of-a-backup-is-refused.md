# X206: The documented undo of a restored backup was refused

**Found by** an independent test of sync.

**How it showed.** `resolve ~/Films --keep superseded` always failed.

**Cause.** The guard against resolving a whole namespace also matched a synced root.

**Fix.** A local root is accepted, and limited to the files that this device saved.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** None.
