# S85: a directory rename without birth times uploaded excluded files

**Found by.** An independent test of the fixes.

**Symptom.** On bindfs, `mv job job-old` was no move if `job` was created again, had only excluded entries, or had an edited file. The exclusion stayed behind.

**Cause.** The fix of S58 let a name always win, and asked for half of the children unchanged.

**Fix.** The identity and the names compete by how well each explains the disk, ignored entries included. Exclusions follow a weak identity to a new directory even if it is not taken for a move.

**Test.** `TestExclusionFollowsARenameOnAVolumeWithWeakIdentities`, `TestRandomOperationsWithWeakIdentitiesLoseNoContent`.

**Cost.** None known.
