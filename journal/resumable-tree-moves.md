# Resuming a move between namespaces

**Problem.** After an interrupted `mv p:big q:big`, `q:big` exists. The repeated command took it for a directory to move into, as mv(1) does,
and left the data in `q:big/big`. The command line alone cannot tell the two intentions apart.

| Option | Why not |
|---|---|
| A local state file | Lost with the machine, and absent for SDK callers |
| Treat a destination as partial if all its entries equal the source's | Wrong once the source changes between attempts, and for an empty directory |
| Replay the `mkdir` under a derived idempotency key | Holds for one device and 7 days, and a `mkdir` of an existing directory also succeeds |

**Choice.** The copy is built under a name derived from the user, the source's file ID and revision, and the final name. One commit then renames it.
A repeat finds the staging directory. After the rename it finds that name in the destination's history, which covers an interruption before the source's deletion.
It replaces or deletes only what the same user wrote up to the rename. Operations are relative to the directory's file ID, so they fail if someone deletes it.

The cost is a visible `incomplete-copy-…` directory. A copy within a namespace that fits one commit needs none.

Small files were fetched, looked up and uploaded one by one. Up to 1,024 now share one fetch and one commit.
