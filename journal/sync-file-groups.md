# Files that are valid only together

## Problem

One device committed only `cat.lrcat-wal`, and another only `cat.lrcat`. Neither commit conflicted, and both devices got a malformed catalog.
Two commits to one git repository gave a conflict copy inside `refs/heads/`, which git cannot read. `test/sync/groups_linux_test.go` reproduces both.

## Databases

| Option | Why not |
|---|---|
| Never sync logs | Committed transactions are only in the log after a crash, and a database without its rollback journal is damaged. A stale local log would still meet a downloaded database. |
| Checkpoint with SQLite before uploading | The client would write to users' files, and know only one format. |

A primary file and its companions are planned as one unit, like a package. A commit that changes only a log also moves the database away and back, so that it conflicts with a concurrent edit of the database.
Siblings cannot be exchanged in one rename. A download therefore removes the old log first and installs the new one last.

The randomized test checks that every log extends the database beside it. It found three faults in the conflict copy, which takes two renames:

- After a crash between them, the log was separated from its database, because the state that identifies the renamed file had not been saved. It is now fsynced first.
- After a crash following both, a new database in the old name adopted the copy's log. A companion now belongs to the primary file beside it on disk.
- The copy was renamed once more after a crash, and a second crash left its log behind for a later copy of that name. A copy now keeps its name, and no copy takes a name that has a companion.

`resolve --keep copy` replaced only the database, which paired it with the other version's log. The command and the browser now replace the companions in the same commit.

## Repositories

`.git` is a package. Keeping the index out of sync was rejected, because the other device would show every file as deleted. `git status` rewrites the index, so a side that changed
only the index yields. At first that dropped a staged rename. The client now parses both indexes, the base from the server's history, and yields only if their paths, modes,
objects and flags are equal. An index that it cannot parse or fetch counts as a staged change. Merging two indexes was rejected: the client would write a file that git had not.
Lock files stay on their device, and objects and refs do not count toward held deletions.

## Paths in use

ffmpeg reopens its output by name to move the index, and editors save by name. A remote move therefore waits while anything beneath it is open, has a lock file, or was written a moment ago.
That alone failed for saves in several steps: the scan between them made the new version a new file under the old name. It is now bound to the file whose rename is waiting.

When two devices created one lock file, the lock file got the conflict copy and stopped protecting its document. Ignoring such files would end Premiere's locking between devices,
so each device keeps its own until one is removed.
