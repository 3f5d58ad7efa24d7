# R43: after a new listing, an offline edit replaced a rollback without a conflict

**Found by** an independent test, as a lead about a restored subdirectory. The simulator showed it with a cluster restore, which lists the tree through the same code.

**Cause.** The fix of [S36](S36-rollback-after-a-cluster-restore.md) recognized a rollback only if the local file was itself in the history. Otherwise the rollback passed for the ancestor whose content and mtime it has.

**Fix.** A remote version is no base if, after all that the device knew, it replaced a later ancestor of the local file.

**Test.** `TestOfflineEditConflictsOnlyWithAnUnseenRollbackAfterANewListing`.

**Cost.** One more request for each resubmitted file.
