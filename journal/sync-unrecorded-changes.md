# Sync: changes that a crash left unrecorded

**Found by.** The sync simulation, on seeds beyond those of CI.

**Symptom.** Seed 13954 of `TestRandomOperationsWithOmittedPathsLoseNoContent` replaced a file without a conflict. In seed 17161 of `TestDevicesThatOmitPathsMirrorTheRestAndCommitNothing`, an idle device undid a deletion.

**Cause.** 13954: the client removed a file that had moved to an excluded path, and crashed. A user's unrelated file at the old path passed for its edit. 17161: the hash of an unrecorded download failed at start-up, so the check that recognizes downloads skipped it.

**Fix.** A file that changed while the client was stopped, and whose removal was due, becomes a conflict copy. The start-up check matches a file that it cannot hash by size and mtime; if the bytes then differ, it conflicts. Backup detection had the same gap.

**Test.** `TestNewFileAfterAnUnrecordedRemovalDoesNotReplaceTheMovedFile`, `TestUnrecordedDownloadThatCannotBeHashedAtStartUndoesNoDeletion`. The seeds prove nothing any more: each added disk operation changes a seed's history.

**Cost.** None known.
