# S102: a closed sibling explained the lock file of an open document

**Found by.** An independent test of the fixes.

**Symptom.** Word's save of `02_scene.docx` replaced a restored revision without a conflict, because `01_scene.docx` has the same lock name.

**Cause.** The fix of S82 gave a lock file to any sibling that matched.

**Fix.** When a file leaves its path, the client stores the identity of a matching lock file. A sibling explains a lock file only if no document has been at the path while that lock file existed.

**Test.** `TestOpenDocumentConflictsAlthoughASiblingHasItsLockName`; `TestLockFileOfASiblingMakesNoSaveStale` and `TestSavesThroughAVacantNameWithASharedLockNameAreNoConflict` for the other side.

**Rejected or failed.** The read base cannot decide: the sibling has usually been read too, and `--poll` has no bases.

**Cost.** A stale editor in the state gains `potential`.
