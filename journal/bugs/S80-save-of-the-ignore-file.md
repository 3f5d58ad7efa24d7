# S80: a save of the ignore file reverted an ignored file

**Found by.** An independent test of the fixes.

**Symptom.** During the save, the server's old version replaced an ignored edit.

**Cause.** The fix of S32 held only uploads.

**Fix.** The former patterns also apply until the save is complete.

**Test.** `TestSaveOfTheRulesLeavesAnIgnoredEditAlone`.

**Cost.** A second full scan after a local edit of the rules.
