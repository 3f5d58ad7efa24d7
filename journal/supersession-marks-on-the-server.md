# Supersession marks on the server

## Problem

A device often cannot tell whether a save contains the colleague's revision that it replaces. It commits the save with a mark, which must stay visible to every member until someone
ends it. Clients of 247be6d must keep working, and a file can collect any number of marks: about one for each handover of a format that cannot be compared.

## Where a mark is stored

| Option | Why not, or why |
|---|---|
| `conflict_of` equal to the file's own ID, which 247be6d accepts | It already means a lost deletion. `resolve --keep original` of 247be6d deletes such a file. It holds no revision |
| One `superseded_revision` in the node | A second mark replaces the first, and so does a deletion |
| A list in the node | Every later revision stores the list again, so n marks take n²/2 entries. Ending a mark would be a revision, by a third author, that makes every open base stale |
| **A key of its own: namespace, superseded file ID, revision** | Adding and ending are one point write each. No other operation reads it, so none can drop it. Erasure after a purge already visits each revision, and deletes the key there |

The end of a mark is a journal change with the op `resolve`. Like a lock, it takes a seq and leaves the revision. The sync of 247be6d skips ops that it does not know.

The superseded revision may belong to another file ID, because a staged package and a save by deletion and creation replace the ID.

## Deletion does not end a mark

A conflict copy ends when it is deleted, because the user deletes the version in question. Deleting a marked file deletes the other version: the user may never have seen the superseded one.
Ending the marks of a deleted directory would also need a walk of the subtree, which no other deletion does. So the mark stays, is listed with `copy.op` set to `delete`, and can be resolved like any other.
The cost is that deleting a finished project leaves its open marks listed, until one `resolve --keep current` of the directory.

## Marks are listed only on request

`resolve --keep original` of 247be6d deletes `copy` of any listed conflict, and its `mv` between namespaces turns each into a conflict with a deletion. So `GET conflicts` lists marks only with
`include=superseded`. Users of the old CLI see marks only in the browser.

## The gateway plans the resolution

Conflict copies are resolved by two planners, in Go and in JavaScript, which repeat the rules for logs. A mark needs more: the difference between two versions of a package. `POST resolution-plans`
returns the operations, as `GET undeletion` does, and the client commits them. The commit has the usual idempotency key, base checks and lock checks, and the state machine has no new rule.

The other files of a package or database are read at the last seq at which the superseded revision was current. The seq of that revision would miss a colleague's later commit to another member.

The first plan had no limit of its own. It reads about ten entries for each file, and a directory of 2,049 marks took 19 s on a loaded machine, including one plan that was refused at 4,096 operations.
A plan now accepts 64 files and packages, and the CLI splits a larger request between documents. Keeping the current version reads nothing, so one commit ends 4,096 marks.
