# Restoring millions of files

**Problem.** `tessera restore` built its whole plan in memory, at about 0.9 KB for each file, and committed nothing until it had it.

| Option | Result |
|---|---|
| A job on the servers, with its cursor in the shard | Not built. It needs a new command, authority without a waiting user, and a second copy of the rules for companions and locks. The namespace already records the progress: a repeated restore finds what is left |
| A plan in a temporary file | Not built. It bounds the memory, but not the time to the first commit |
| One pass that commits in the order of the tree | Not built. A file that was moved to a later path still exists when its old path is reached, so it would return as a copy with a new file ID |
| Deletions and reversions in one pass, undeletions in a second | Chosen. Both compare the same two seqs. The first ends with the current tree, and an undeletion needs only the second |

Up to 16,384 changes are still planned first, so a small restore stays one commit. A larger one lists up to 16 commits ahead.

`BenchmarkLargeRestore` deletes one directory of empty files and restores it. These are single runs on a 32-core machine at a load average of 120 to 180, so only the memory and the large ratios mean much.

| Files | Command | Client | First commit | All | Memory |
|--:|---|---|--:|--:|--:|
| 500,000 | Undelete | 247be6d | 14.4 s | 57 s | 438 MiB |
| 500,000 | Undelete | Streaming | 1.4 s | 51 s | 87 MiB |
| 3,000,000 | Undelete | Streaming | 1.4 s | 287 s | 89 MiB |
| 500,000 | `--revision` | 247be6d | 12.3 s | 132 s | 450 MiB |
| 500,000 | `--revision` | Streaming | 1.2 s | 134 s | 117 MiB |
| 3,000,000 | `--revision` | Streaming | 0.9 s | 883 s | 119 MiB |

The total time did not change. The shard's leader bounds it: it previews each commit and then applies it, one at a time. With `--revision`, 44% of its CPU time resolved each operation's path as of the past seq.

What remains:

- `--dry-run` and `--device` hold the whole plan, and the skipped and omitted paths are kept for the report.
- A lock of another user in the tree adds a pass before the first commit, because a blocking lock must prevent every change.
- The first pass, and a repeated undeletion, commit nothing while they list entries that need no change of theirs.
