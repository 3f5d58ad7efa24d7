# S100: a kept directory still made a package save conflict

**Found by.** An independent test of the fixes.

**Symptom.** After a restart, or with a new file in that directory, the save became a conflict copy.

**Cause.** The fix of S90 relied on a failed removal, which is not stored, and on the directory being empty.

**Fix.** It relies on the omitted entries that the scan found. A kept directory into which an application saves becomes a new directory.

**Test.** `TestTurnsOnAPackageWithAKeptDirectoryDoNotConflict`.

**Cost.** None known.
