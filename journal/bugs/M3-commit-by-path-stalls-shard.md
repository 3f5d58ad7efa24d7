# M3: one commit within every limit stopped its shard

**Found by.** An independent test of the metadata path.

**Symptom.** Deleting 2,048 files at depth 255 by path, after a rename of the top directory, delayed another namespace's saves by 47 s.

**Cause.** The search for former occupants walked to the root at every level, for each operation. No limit counted lookups.

**Fix.** The search is linear in the depth, and consecutive operations in one directory share it. A command resolves each ancestor once. Apply counts the
records that a commit reads, above the cache, so all replicas agree, and refuses it with 413 beyond 524,288.

**Failed attempt.** A linear search for each operation with a limit of 1,048,576 lookups still delayed the other namespace by 6.5 s on a heavily loaded machine,
and refused the commit.

**Tests.** `TestOperationsBeneathARenamedDirectoryShareTheirSearch` and `TestCommitWithTooManyLookupsIsRefused`.

**Cost.** The lookup count is now part of the apply rules. A commit of 4,096 operations in different deep directories must be split.
