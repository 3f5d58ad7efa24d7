# X608: a drive uploaded deleted files when a pattern was removed

**Found by** a developer who read the code of an earlier fix.

**How it showed.** Files that colleagues had deleted while they were ignored returned for everyone.

**Cause.** The fix of X201 kept no bases on a drive.

**Fix.** A drive keeps them too. It has no record of what happened to an omitted entry, so a stub gets its base back only with the same content, and a changed symlink or a changed file of a stub's size is a new entry.

**Open.** Entries that a released client omitted have no base, and return as they did with that release. The history of their paths could identify deleted files, but not renamed ones, and their directories would return first. That was not built.

**Test.** `TestRemovedPatternOnADriveUploadsNoDeletedFile`.

**Cost.** One record for each ignored entry that the drive had synced.
