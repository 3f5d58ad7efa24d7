# S83: an editor that was closed while sync was stopped stays stale

**Found by.** An independent test of the fixes.

**Symptom.** A merge that was saved while the client was stopped became a second conflict copy.

**Cause.** The fix of S27 keeps its record while a save is pending.

**Fix.** None. The disk looks the same after a last stale save and a close, and that must conflict. The manual says so.
The atime does not help: a preview followed by a stale save sets it just as reopening does. The second lock file, which would tell, is gone before the client starts.

**Test.** `TestEverySaveOfAnOpenDocumentConflictsWithARevisionInstalledUnderIt` has the case that must conflict.

**Cost.** One needless conflict copy; nothing is lost.

## Closed by [supersession marks](../supersession-marks.md)

An editor whose lock file is gone at the start is dropped, and its save is judged by its bytes.
