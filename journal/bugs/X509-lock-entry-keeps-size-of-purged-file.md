# X509: a lock's journal entry kept the size of a purged file

**Found by** an independent test of purges. A lock replaced an expired WebDAV lock, and the file was later purged.

**Cause.** That entry has two changes, and reads masked a lock only in an entry with one.

**Fix.** Reads mask every lock change of a purged file.

**Test.** `TestEveryLockChangeOfAPurgedFileIsMasked`.

**Cost.** One lookup for each further lock change in an entry before the last purge.
