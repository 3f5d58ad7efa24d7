# S103: a directory that moved to an omitted path blocked its successor

**Found by.** An independent test of the fixes.

**Symptom.** An ignored file kept the directory on disk, and the entry that took its name never arrived. The state stayed `pending`.

**Cause.** Only a deleted directory gave up its name. The removal also waited for its first child alone, so a kept subdirectory hid the other files.

**Fix.** When a successor needs the name, the emptied directory is unbound from the moved one and counts as deleted. Its exclusions are stored under its local path. A removal passes over kept subdirectories, and status says `blocked` for them.

**Test.** `TestSuccessorOfADirectoryThatMovedToAnExcludedPathArrives`, `TestSelectedPathSyncsAfterASwapWithAnUnselectedDirectory`.

**Cost.** As since S98, a selected directory that moves onto an unselected one on disk is removed from that device, with a notice.
