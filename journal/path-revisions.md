# Base revisions of operations by path

## Problem

Entries of one commit share a revision, and a directory move changes paths without changing revisions. A path and a base could therefore
match an entry that the author had never seen. The check from [code-review.md](code-review.md) examined two former occupants of the path,
and only for a put or a delete of a file. Writing down the invariant showed more cases than the known one of three moves:

- After **one** swap, deleting or moving `a/renders` with an old seq applied to the other directory's `renders`.
- A base for a directory is any seq, so it could equal the revision of a file that later took the path, and the reverse.
- The seq of a move, which the check demanded as the base, can be the revision of another file of that commit.
- A move earlier in the same commit disabled the check.

## Options

| Option | Result |
|---|---|
| The file ID in the `ETag` | Exact, but clients build `If-Match` and `base_revision` from revisions |
| New revisions for all descendants of a moved directory | A move is no longer one write, and conflicts with every edit beneath it |
| Always require the seq of the last ancestor move | Exact and simplest, but a revision from a listing would conflict in every renamed directory |
| **Require that seq only if the base is ambiguous** | Chosen. It reads history only for an entry that is older than one of its ancestors |

Only the last was built.

## Rule and proof

Let G be at path P with revision R, and let M be the highest revision of G and its ancestors. G has been at P since M.
The base is M if some other entry F was at P at a seq from R on, and either one of the two is a directory, or F had its own M equal to R
as of seq R. Otherwise it is R.

A base that was valid for F at seq s is at most s, and s is below M, so it is never M or above. If it is R, then s is at least R, and F is a
directory, or R was the revision or the M of F. Both imply that the M of F was R as of seq R. The rule detects exactly those cases.

The search gives up after 64 superseded links and answers M, which is always safe. The ordinary commit compares the ancestors'
revisions, which it has already read, as before.

## Evidence

`TestRandomMovesNeverLetAPathAndBaseMatchAnotherEntry` does not know the rule. After each random commit it tries every base on every
path, and requires that no accepted pair has ever described another file ID. The old code failed all 20 seeds and the three scripted
cases. `TestRandomCommitsMatchModel` has a naive form of the rule, so it detects needless conflicts. Both passed 300 seeds.

## The same mistake in clients

- `tessera restore` of a directory after a swap restored each present file to its own past state, and reported success with the wrong
  content. The SDK now copies the past occupant onto the present file ID.
- A copy could name its source only by path. It now takes `source_file_id`.
