# S170: every append after a truncation conflicted

**Found by.** An independent test of the fixes.

**Symptom.** After a colleague had reset a CSV file to its header, each appended row became a conflict copy.

**Cause.** The fix of D56 could not tell an append from a stale save.

**Fix.** It applies only to a save with a new inode, which no append has.

**Test.** `TestAppendsAfterAnUnreadTruncationAreCommitted`.

**Cost.** D56 stays open for saves in place.
