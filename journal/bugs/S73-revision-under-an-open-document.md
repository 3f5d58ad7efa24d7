# S73: a collision or restored deletion put a revision under an open document

**Found by.** An independent test of durability on the devices.

**Symptom.** The next save replaced the colleague's text without a conflict.

**Cause.** Only a conflict of two edits recorded the editor.

**Fix.** Every installation and move records a lock file at its destination (see S27). Both cases also pin the read base, for applications without a lock file. A colliding directory is renamed only when it is unused.

**Test.** `TestEverySaveOfAnOpenDocumentConflictsWithARevisionInstalledUnderIt`, `TestBufferOfAClosedFileConflictsWithARevisionThatTookItsPath`.

**Cost.** None known.
