# S86: a crash in a rename made an idle device commit a duplicate

**Found by.** An independent test of the fixes.

**Symptom.** The temporary name was uploaded.

**Cause.** The fix of S76 links and then unlinks, with no recovery.

**Fix.** A start removes a temporary name that is a link of the destination of a pending move.

**Test.** `TestCrashBetweenTheLinkAndUnlinkOfARenameCommitsNothing`.

**Cost.** None known.
