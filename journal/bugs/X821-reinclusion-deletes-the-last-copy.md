# X821: a reinclusion still deleted the last copy of a file

**Found by** an independent test of the fix of [X616](X616-removed-pattern-deletes-the-last-copy.md).

**How it showed.** Including a directory again deleted a local file whose content the server no longer had, in two cases. In `superseded`, a colleague had replaced and deleted the file, and its first version was purged. In `moved`, a colleague had moved it to a synced path, where it was downloaded and then purged.

**Cause.** The guard accepted a revision whose content was purged. It also skipped a node without a file ID, and the local copy of a moved file gets none, because the node at the new path has that ID.

**Fix.** The guard ignores purged revisions. The duplicate keeps the ID in `Node.FormerFileID`, and the guard reads that file's history. The field is stored, because the file must stay blocked after a restart. Only the record of a `Reincluded` node without a file ID has it, which belongs to the unreleased sync state 6.

**Rejected.** With the ID in memory only, a restart between the scan and the deletion would block a duplicate whose content is safe.

**Test.** `TestReincludedFileWhoseSupersededVersionIsPurgedStaysOnDisk` and `TestReincludedDuplicateOfAMovedFileIsRemovedUnlessItIsPurged` failed before. Both variants of the script X821 pass.

**Cost.** One history query for each such duplicate, and a field of 8 bytes in each node, which moves it from the allocator's size class of 112 bytes to that of 128. The effect on a client's memory was not measured.
