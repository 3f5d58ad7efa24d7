# S174: a retargeted symlink passed a wrong base

**Found by.** An independent test of the fixes.

**Symptom.** A save conflicted with the user's own moved file, or with an identical copy of a package.

**Cause.** The fix of D55 looked only at the disk, where the target had not arrived. A package has no content ID.

**Fix.** No base passes to a remote entry that has its own, or to a package with the loaded data.

**Test.** `TestSymlinkThatArrivesWithItsTargetPassesOnlyAStaleBase`.

## An identical package

**Symptom.** One that arrived after the symlink counted as unread. One that arrived before it got no base, so a stale save replaced a later edit of it.
So it did if the source of the copy had an unread revision.

**Fix.** A package that was read passes a digest of its paths and data as the base. Once the successor is on disk with that digest, it counts as read. This replaces the comparison with the remote tree.

**Test.** `TestCopiedPackageBehindASymlinkConflictsOnlyIfItDiffersFromWhatWasRead`.

**Rejected.** Passing no base to an absent package would let a stale save replace an edited one, as in D55.

**Cost.** Two walks of the package in memory.
