# D37: a read before the first sync gave no base

**Found by.** An independent test of the sync client.

**Symptom.** A stale save replaced a colleague's revision after a first sync or a rebuilt state.

**Cause.** Only the atimes of files in the stored state were examined.

**Fix.** The first scan examines the others.

**Test.** `TestReadBeforeTheFirstSyncIsTheBase`.

**Cost.** One `lstat` for each new file at start-up.
