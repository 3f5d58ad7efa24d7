# S87: a local rename ended the protection of an open document

**Found by.** An independent test of the fixes.

**Symptom.** Its next save replaced the colleague's revision.

**Cause.** The fix of S27 indexed editors by path.

**Fix.** The record also follows its directory.

**Test.** `TestStaleEditorFollowsTheRenameOfItsDirectory`.

**Cost.** None known.
