# M22: repeated subtree measurements stalled a shard

**Found by.** An independent test of the fixes.

**Symptom.** One commit that repeatedly renamed a directory with 48,000 deleted files delayed another namespace by 4 s.

**Cause.** The first fix of J21 scanned the directory for each move, and no limit can count the tombstones that a scan steps over.

**Fix.** [Exact counts](J21-move-beyond-path-limits.md) need no scan. A directory of version 1 is scanned once in a commit, at a fixed charge to the Raft
entry's budget.

**Tests.** `TestCommitScansOnlyADirectoryOfVersion1AndOnlyOnce`.

**Cost.** That of J21.
