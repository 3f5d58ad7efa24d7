# S93: a stale package save removed an unread revision

**Found by.** An independent test of the fixes.

**Symptom.** The application wrote a new member and deleted the old one, or removed a backup of the package after 5 s.

**Cause.** The fix of D14 covered only the deletion of the document.

**Fix.** Adding and deleting files of an unread package is a stale save. An entry that takes the path of a moved, unread document is listed as its conflict.

**Test.** `TestEveryKindOfStaleSaveIsAConflict`.

**Cost.** None known.
