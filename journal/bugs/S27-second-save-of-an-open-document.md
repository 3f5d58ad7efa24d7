# S27: a second save replaced a colleague's revision

**Found by.** An independent test of the sync client.

**Symptom.** After `resolve`, the next save from the still open document was an ordinary edit.

**Cause.** The stale editor was remembered only in memory, only by its lock file, and only while its conflict was unresolved.

**Fix.** `engine/editors.go` stores it by path, with its lock file or the copy that it holds open. The record ends only when the editor has closed and no save is pending.

**Test.** `TestEverySaveOfAnOpenDocumentConflictsWithARevisionInstalledUnderIt`, `TestSaveOfAnEditorWithADescriptorConflictsAfterAResolution`. Both end with turns that make no conflict.

**Cost.** The state gains `stale_editors`. An application that reloads a document and keeps its lock file gets conflict copies until it closes it.
