# Usage and quotas

## The problem

A quota on distinct blocks must be checked when a commit is applied. But a commit adds a block reference as a merge, without reading it
([apply-on-large-state](apply-on-large-state.md)), so it does not know whether the block is new. References are keyed by hash first, so nothing lists the blocks of one namespace.
Released data has no counter, and a directory is deleted by writing one node, so "current" cannot be kept up to date in bounded time either.

## Options

| Option | Outcome |
|---|---|
| Count in every namespace, with a migration | Every save pays a read of a random key, whether or not it has a quota. The `quota` case of `BenchmarkCommit` measures that cost. Rejected |
| Add up file sizes | No read, but a copy or a small edit of a large file would count in full. Not built |
| A second key for each block, by namespace | Doubles the keys of blocks, and still needs the read. Not built |
| **Scan for a report; count only from the first quota on** | Chosen. A namespace without a quota pays one nil check |

The count that precedes the first quota runs while saves and purges continue. A cursor alone would need a rule for each way in which a reference changes behind or ahead of it.
A flag in the reference makes counting idempotent instead: whoever meets an unflagged reference flags it and adds its size, and deleting a flagged one subtracts it.
The counter is in the head and the flag in the reference, so splits, snapshots and backups needed no code.

## Wrong first guesses

- Counting a block when its reference appears would count staged pages. A refused upload of 50 GB would then fill the quota for a day. Pages are counted when a revision first uses them.
  The price is that such a commit reads one record for each new block, so the limit of 524,288 reads bounds it. Counting stops at the first block beyond the quota, so a refusal is cheap.
- A refusal that names no operation would hold a sync client's deletions and small saves behind one large file. One that names it costs a commit for each refused file.
  The client therefore also delays the later saves of at least half that size.
- A gateway cannot subtract commits from a user's uploads, because the commit may go through another gateway. It keeps about 1,024 weighted samples up to the limit, and asks the shards about them only when the limit is reached.

