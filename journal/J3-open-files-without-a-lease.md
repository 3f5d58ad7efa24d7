# J3: open files went undetected without a lease

**Found by.** A review of the code.

**Symptom.** A file of another owner, or on NFS or SMB, counted as closed.

**Cause.** Linux refuses a lease there.

**Fix.** **Partial.** The client then searches `/proc`. For a file of another owner it also follows inotify's opens, writes and closes, which cover every user.
It still misses a hidden process that opened the file before the client watched it, other machines, and everything on macOS.

**Test.** `TestOpenFileOfAnotherOwnerIsDetected`, `TestEventsShowTheOpenFilesOfAnotherUser`. NFS and SMB were not run.

**Rejected or failed.** Counting descriptors exactly: the kernel merges equal events, so a file could stay in use forever. Any close therefore ends the usage of a file that nobody has written.

**Cost.** Up to a tenth of a core while such files sync, and one `statx` for each check.
