# S82: a sibling's lock file made a save conflict

**Found by.** An independent test of the fixes.

**Symptom.** With `01_scene.docx` open, an ordinary save of a new `02_scene.docx` became a conflict copy.

**Cause.** The fix of S73 recorded any matching lock file, and Word and InDesign shorten the name.

**Fix.** An installation ignores a lock file that another document explains.

**Test.** `TestLockFileOfASiblingMakesNoSaveStale`.

**Cost.** None known.
