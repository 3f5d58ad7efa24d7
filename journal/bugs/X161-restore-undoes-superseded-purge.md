# X161: a restore undid `purge --superseded` if the backup had an open conflict or mark

**Found by** an independent test of the metadata core. A conflict was resolved after the backup, and the old version purged. After the restore it was readable again, or lost.

**Cause.** The repetition was an ordinary purge, so the reopened conflict or mark protected the version.

**Fix.** From cluster version 5 a repetition checks only the version's identity and its successor. It reads no conflict, so their limit does not refuse it either.
The mark stays open. Ending it would need a journal entry, and keeping the current version still resolves it.

**Test.** `TestReplayPurgesAVersionThatAReopenedConflictOrMarkNeeds`.

**Cost.** None. A backup of cluster version 4 is restored at that version, so its repetition still follows the old rule.
