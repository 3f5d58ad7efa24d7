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

## Measurements

All on one machine with 32 cores that other work kept at a load of 100 to 150, so the times are upper bounds, and only their ratios mean much.

`BenchmarkCommit`, in CPU microseconds for one replica's apply of a save, alternately:

| Code | Run 1 | Run 2 | Run 3 | Allocations for ten saves |
|---|--:|--:|--:|--:|
| Before (4520cf6b) | 30.5 | 26.5 | 25.0 | 444 |
| After (c4d3e57c), without a quota | 23.1 | 27.6 | 26.0 | 444 |
| After, with a quota | 30.8 | 29.7 | 31.8 | 464 |

The first two differ by less than the noise. A quota costs about 5 µs for each save with the state in the cache, and a disk read for some blocks otherwise.

One run of each command against a local cluster (`BenchmarkAdministerFiles` and `BenchmarkAdministerNamespaces` in test/httpapi), in seconds:

| Two versions of each file | 100,000 files | 1,000,000 files |
|---|--:|--:|
| `usage` | 1.3 | 8.2 |
| The first `namespace quota` | 3.3 | 69 |
| `purge --superseded --dry-run` | 5.8 | 63 |
| `purge --superseded` | 19 | 202 |

| | 200,000 namespaces, cluster | 200,000, one shard without a network | 2,000,000, the same |
|---|--:|--:|--:|
| A page of 200 | 0.17 | 0.05 | 0.25 |
| A search | 0.63 | 0.16 | 3.3 |
| The whole list | 13 | 1.2 | 20 |
| `rename`, `archive` or `transfer`, by name | 0.9 to 1.2 | | |

A search among 40,000 users took 0.06 s, and so did a page of 10,000 audit events.
Without a network (`BenchmarkUsageAndPurge`), the purge of 100,000 versions takes 2.0 s in 391 commands, the longest 14 ms; the count takes 1.2 s in 198, the longest 22 ms.
So a purge mostly waits: each request refreshes the setting, commits, copies its revocation and writes its audit event, and the client sends one at a time.
A plan spends most of its time in one seek for each version.
