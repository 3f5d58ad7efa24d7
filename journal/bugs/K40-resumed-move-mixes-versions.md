# K40: a resumed move never completed, or mixed two versions of a package

**Found by.** An independent test of the fixes.

**Symptom.** An obsolete log or package member stayed in the destination, and a file that was deleted and created again was refused.

**Cause.** The fix of D32 deleted nothing there, and replaced a file only by a revision of the same file ID.

**Fix.** Obsolete parts of a package or database that the source still has are deleted. A file is again replaced whenever the move wrote it. A separate move of an equal file now gives the destination a revision, which ends that ownership.

**Test.** `TestResumedMoveTakesWholeNewVersions`.

**Cost.** Such a separate move makes one more commit.
