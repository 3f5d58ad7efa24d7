# T1 to T4, T6 to T10 and T12: holes in the first save classification

**Found by.** An independent test of the unreleased code.

**Symptom.** A stale save was silent after a revision that added nothing (T1), after a rename or deletion here (T3, T6), through a replaced directory or a backup (T2, T9), with a change between file and package (T10),
over a deleted member or a tag (T4, T7), and after an upgrade (T12). Deleting a colleague's note was always a conflict copy (T8).

**Fix.** [Supersession marks](../supersession-marks.md) describes each rule. For T12, the migration also takes files that this device has only appended to or touched, and paths that another file had.
A state of version 1 does not record the latter, so there the first edit of each colleague's file without an earlier version gets a mark.

**Test.** `TestSavesInSeveralCommitsAnnounceEachSupersededRevision`, `TestSequencesOfSavesWithoutEvents`, `TestStateOfAnOlderReleaseIsComparedWithTheHistory` and `TestRemovalOfANoteThatWasSeenToBeReadIsNoConflictCopy`.
