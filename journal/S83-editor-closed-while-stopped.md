# S83: an editor that was closed while sync was stopped stays stale

**Found by.** An independent test of the fixes.

**Symptom.** A merge that was saved while the client was stopped became a second conflict copy.

**Cause.** The fix of S27 keeps its record while a save is pending.

**Fix.** None. The disk looks the same after a last stale save and a close, and that must conflict. The manual says so.

**Test.** `TestEverySaveOfAnOpenDocumentConflictsWithARevisionInstalledUnderIt` has the case that must conflict.

**Cost.** One needless conflict copy; nothing is lost.
