# S96: a regenerated `.shx` made a turn conflict

**Found by.** An independent test of the fixes.

**Symptom.** An application wrote it without reading it.

**Cause.** The fix of D19 gave it its own base.

**Fix.** It is exempt, like a log.

**Test.** `TestIndexOfAShapefileNeedsNoRead`.

**Cost.** None known.
