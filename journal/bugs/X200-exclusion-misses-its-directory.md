# X200: `select --exclude` could exclude nothing

**Found by** an independent test of sync.

**How it showed.** After `select ROOT/ep1 --exclude renders`, or a typo, deleting the local copy deleted it for everyone.

**Cause.** The command replaced DIRECTORY by its root and kept the paths, and checked only paths with wildcards.

**Fix.** Paths are relative to DIRECTORY. A new exclusion of a synced directory must name an entry on disk, without a symlink on the way, or on the server. The first sync may still exclude a future entry: nothing is synced yet, and existing tests and scripts do that.

**Test.** `TestSelectionAndBindingCommands`.

**Cost.** To exclude a future entry later, the user creates it first.
