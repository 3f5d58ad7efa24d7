# S54: a package commit mixed with a concurrent `put`

**Found by.** An independent test of the sync client.

**Symptom.** Both changes were in one package, with no conflict.

**Cause.** The guard checked only the revision of the directory itself.

**Fix.** `check` on a directory conflicts if anything beneath it has changed, and the guard includes one.

**Test.** `TestPackageCommitConflictsWithAConcurrentPut`.

**Cost.** `check` belongs to format version 2, so saving a package needs an upgraded cluster.
