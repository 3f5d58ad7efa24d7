# J3: open files went undetected without a lease

**Found by.** A review of the code.

**Symptom.** A file of another owner, or on NFS or SMB, counted as closed.

**Cause.** Linux refuses a lease there.

**Fix.** **Partial.** The client then searches `/proc`. For a file of another owner it also follows inotify's opens, writes and closes, which cover every user.
It still misses a hidden process that opened the file before the client watched it, other machines, and everything on macOS.

**Test.** `TestOpenFileOfAnotherOwnerIsDetected`, `TestEventsShowTheOpenFilesOfAnotherUser`. NFS and SMB were not run.

**Rejected or failed.** Counting descriptors on the watch of the directory alone: the kernel merges equal events. See [D63](D63-close-hides-writer-of-another-user.md).

**Why the rest stays open.** Without ownership or `CAP_LEASE`, the kernel refuses a lease, and `/proc/PID/fd` of another user is unreadable. An open before the watch leaves no event.
A paused render and a finished one then have equal metadata. Waiting for a close would block each finished file forever. Waiting for `--open-file-timeout` would delay each file of another user by 10 minutes with `--once` or `--poll`, and still miss an idle editor.

**Cost.** Up to a tenth of a core while such files sync, and one `statx` for each check.
