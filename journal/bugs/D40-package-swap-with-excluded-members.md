# D40: a save through a temporary directory split a package

**Found by.** An independent test of the sync client.

**Symptom.** The original kept only the excluded members, and a conflict copy got the others.

**Cause.** The committed temporary directory was a move onto a package that could not be deleted.

**Fix.** That move becomes a deletion of the temporary directory and a save of the package, as if it had never been committed.

**Test.** `TestPackageSaveThroughACommittedDirectoryKeepsExcludedMembers`.

**Cost.** None known.
