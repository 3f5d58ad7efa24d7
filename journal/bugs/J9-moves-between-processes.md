# J9: a move between processes or volumes deleted its source first

**Found by.** A review of the manual's limits.

**Symptom.** The file was current in neither namespace while the destination was stopped or slow.

**Cause.** Only the engines of one process asked each other, and only by inode.

**Fix.** On another mount, a file is matched by size and mtime. Each process registers its directory for its user and cluster. Before a deletion is committed, a job searches the other registered directories, and the deletion waits until the server has each match. It is blocked if the destination is stopped or ignores the entry.

**Test.** `TestMovesBetweenSyncedDirectories`.

**Rejected or failed.** Asking the other process gives no answer when it is stopped or suspended, which is the case that matters. Matching by size and mtime on the same mount took unrelated files of one clock tick for copies.

**Cost.** Each batch of deletions lists the directories of the other processes once. Not covered: another account of the computer, another cluster, a volume that is unmounted before the search, and a copy that is edited before it.
