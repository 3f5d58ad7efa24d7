# S174: a retargeted symlink passed a wrong base

**Found by.** An independent test of the fixes.

**Symptom.** A save conflicted with the user's own moved file, or with an identical copy of a package.

**Cause.** The fix of D55 looked only at the disk, where the target had not arrived. A package has no content ID.

**Fix.** No base passes to a remote entry that has its own, or that has the loaded data.

**Test.** `TestSymlinkThatArrivesWithItsTargetPassesOnlyAStaleBase`.

**Cost.** An identical package that is committed after the symlink still counts as unread.
