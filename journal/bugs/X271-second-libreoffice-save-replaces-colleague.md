# X271: the second save of LibreOffice replaced a colleague's revision

**Found by** an independent test with real applications.

**Symptom.** The first save of an open document after a colleague's revision became a conflict copy, and the second replaced that revision with only a mark.

**Cause.** A session was identified by the inode of its lock file, which LibreOffice deletes and creates again at the start of each save.

**Fix.** A running engine follows a lock file that is replaced, and ends the session only when it has seen the lock absent for a second.

**Test.** `TestEditorStaysStaleWhileItReplacesItsLockFile` in `test/syncsim`, and the script X271, also with LibreOffice.

**Cost.** If a document with such a conflict is closed and opened within a second, its saves remain conflict copies until it is closed again.
