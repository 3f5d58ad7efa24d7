# D59: a clean stop on a stalled link forgot a stale save

**Found by.** An independent test of stale saves.

**Symptom.** After the restart, the save replaced a colleague's revision.

**Cause.** The engine takes no events while a step waits for the server, and the stop discarded them.

**Fix.** That of [S114](S114-unrecorded-stale-save.md).

**Test.** `TestStaleSaveJustBeforeTheClientEndsIsAConflict`.
