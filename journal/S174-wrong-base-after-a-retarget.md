# S174: a retargeted symlink passed a wrong base

**Found by.** An independent test of the fixes.

**Symptom.** A save conflicted with the user's own moved file, or with an identical copy of a package.

**Cause.** The fix of D55 looked only at the disk, where the target had not arrived. A package has no content ID.

**Fix.** No base passes to a remote entry that has its own, or to a package with the loaded data.

**Test.** `TestSymlinkThatArrivesWithItsTargetPassesOnlyAStaleBase`.

**Open.** An identical package that is committed after the symlink still counts as unread, so its save becomes a needless conflict copy. Passing no base then would let a stale save replace an edited package, as in D55.
