# Writes that cause no notification

**Problem.** `status --wait` answered `synced` from notifications alone. Three kinds of write cause none:
through a mapping, through another hard link, and, on tmpfs, through a page that a read has already mapped. The last one sets no timestamp either,
because a volume without writeback maps pages writable on a read fault.

| Option | Decision |
|---|---|
| Watch each inode with inotify | Rejected: one watch per file, and a mapped write still causes no event. `link()` notifies only the inode, so a new link outside the root is invisible to a directory watch |
| fanotify on the filesystem | Rejected: it needs `CAP_SYS_ADMIN`, and reports no mapped write |
| Probe a lease on every file | Rejected as the mechanism: it finds a mapping that exists now, not one that has written and ended |
| A full scan before the answer `synced` | Chosen. It runs only when the answer would be `synced`, so `--wait` pays for one scan |
| On tmpfs, read only the files that are open or have other links | Rejected: it needed further cases for a stopped client, polling and files of other users |
| On tmpfs, read every file: before `synced`, at start, every 5 minutes, and before a file is replaced | Chosen. It runs at the speed of memory |

A scan can take longer than the 2 s that a request waits. The reply then carries the number of the verification, and the command asks again with it.
Without the number, each repetition would start another scan and a large tree would never be `synced`. A start time in its place depends on the clock and on the latency of the socket.

Files with more than one link are also polled, so a write through a known link syncs without a status request.
Where a lease cannot show a writer, the file is fsynced before each hash. That protects its mapped pages, so the next write sets the mtime.
The reads on tmpfs use `O_NOATIME`, because the atime tells a restarted client whether an application has read a file.
