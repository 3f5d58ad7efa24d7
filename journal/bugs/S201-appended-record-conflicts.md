# S201: an appended record conflicted because of its delimiter

**Found by.** An independent test of the fix for D56.

**Symptom.** A colleague removed the last record. An append of another became a conflict copy.

**Cause.** Both records end in the same line, such as `}`, which counted as restored.

**Fix.** The comparison skips lines that also occur in the last 64 KiB of the retained content.

**Test.** `TestDelimitersOfRecordsAreNoRestoredLines`.

**Cost.** A stale save that restores only such lines passes as an append (D56).
