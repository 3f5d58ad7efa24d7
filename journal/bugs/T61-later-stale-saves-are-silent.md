# T61 to T66: later stale saves are silent

**Found by.** A review of the cases that the first save classification left out.

**Symptom.** A stale save replaced a colleague's revision without a conflict or a mark: over 10 minutes after a deletion (T61), under another name (T62), from an intermediate version (T63), through a symlink whose path leaves the synced directory (T64), with another extension or many files later (T65), or after another save on the device (T66).

**Fix.** [Later stale saves](../later-stale-saves.md) describes each change.

**Test.** `TestStaleSaveIsMarkedHoweverLongAfterTheDeletion`, `TestStaleSaveUnderAnotherNameIsMarkedOnceTheOriginalIsDeleted`, `TestSaveThroughAnExternalSymlinkIsMarkedIfItMayReturn`, `TestStaleSaveIsPairedWithItsOriginalWhateverItsTypeAndDistance`, `TestBufferOfAnyIntermediateVersionIsAnnounced` and `TestSecondStaleBufferIsMarkedWhateverWasObserved`.
