# S50: a synced directory that was moved into another was published

**Found by.** An independent test of the sync client.

**Symptom.** Private files reached the shared namespace.

**Cause.** Nesting was checked only when a directory was first bound.

**Fix.** The scanner blocks a directory that has a binding.

**Test.** `TestSyncedDirectoryThatIsMovedInIsNotUploaded`.

**Cost.** One `stat` per scanned directory.
