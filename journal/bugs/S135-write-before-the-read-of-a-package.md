# S135: an append before the first read made a package conflict

**Found by.** An independent test of the fixes for D26 and D36.

**Symptom.** An application appended to its log, loaded the package, and replaced a colleague's index file under a new name. The save became a conflict copy.

**Cause.** Any write before the read made every deletion stale, because deletions had no events and hence no order.

**Fix.** The tracker reports removals. One that follows the read is based on it. A deletion without an event stays stale.

**Test.** `TestDeletionInAPackageIsStaleOnlyBeforeTheRead`.

**Rejected.** Exempting appends would accept a stale save that extends one file and deletes another, and would not cover a new lock or session file.

**Cost.** One more event for each deleted or renamed file.

**Across a restart.** The order of the events is in memory; see [S191](S191-edit-after-an-uncommitted-append.md).
