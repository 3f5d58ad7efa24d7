# D63: a close or rename hid another user's writer

**Found by.** An independent test of data loss on the devices.

**Symptom.** A service had a file open. After a `cat`, `touch` or rename of it, sync replaced the file, and later writes went to the unlinked inode.

**Cause.** Without a lease, only events show descriptors. The kernel merges equal consecutive events, so the count was not trusted, and any close ended the usage.

**Fix.** Descriptors are counted to the last close, also across a rename. A file that is found open gets its own watch. Its events alternate with those of the directory, so they do not merge.
A count that had a close or rename before that watch existed may be too high. It expires after 10 minutes without a write.

**Test.** `TestFileOfAnotherUserIsOpenUntilItsLastClose`, `TestOnlyDescriptorsWhoseCloseMayBeMissedExpire`.

**Rejected.** Counting alone: a process that exits with two descriptors would block the file until a restart. A watch for each file of another user would use up the watches of the directories.

**Cost.** One watch for each such open file.

**Closed by [retention](../displaced-file-retention.md).** Two opens that merge, an expired count, or an open in a directory that has no watch yet still hide a descriptor. Its writes now reach the retained inode, which becomes a conflict copy.
See `TestWriteAfterADisplacementBecomesAConflictCopy` and the variant `mkdir`.
