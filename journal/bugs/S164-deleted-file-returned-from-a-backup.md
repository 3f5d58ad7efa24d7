# S164: a deleted file returned from a backup

**Found by.** An independent test of the fixes.

**Symptom.** It was uploaded if `cp -r` brought an earlier revision, or after a chmod or a rename of its directory.

**Cause.** Earlier revisions were matched with their mtime, and the hold depended on the path and the ctime.

**Fix.** Revisions are matched by content. The hold depends on the directory node, name, inode and mtime.

**Test.** `TestRecopiedEarlierRevisionOfADeletedFileIsHeld`, `TestBackupOfARenamedDirectoryIsNoImport`.

**Cost.** Every new file at a vacated path is hashed at start-up, before other work.
