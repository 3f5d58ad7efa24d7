# S90: a leftover directory made a package save conflict

**Found by.** An independent test of the fixes.

**Symptom.** An ignored file kept a deleted subdirectory, and the next turn became a conflict copy.

**Cause.** The unapplied deletion counted as a concurrent change.

**Fix.** A directory whose removal has failed is no pending change of its package.

**Test.** `TestDirectoryThatAnIgnoredFileKeepsIsNoChangeOfItsPackage`.

**Cost.** None known.
