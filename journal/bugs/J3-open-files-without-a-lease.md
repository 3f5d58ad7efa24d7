# J3: open files went undetected without a lease

**Found by.** A review of the code.

**Symptom.** A file of another owner, or on NFS or SMB, counted as closed.

**Cause.** Linux refuses a lease there.

**Fix.** The client then searches `/proc`. For a file of another owner it also follows inotify's opens, writes and closes, which cover every user.
It still misses a hidden process that opened the file before the client watched it, other machines, and everything on macOS.

**Test.** `TestOpenFileOfAnotherOwnerIsDetected`, `TestEventsShowTheOpenFilesOfAnotherUser`. NFS and SMB were not run.

**Rejected or failed.** Counting descriptors on the watch of the directory alone: the kernel merges equal events. See [D63](D63-close-hides-writer-of-another-user.md).

**Lost writes.** A file that is replaced while such a process has it open is kept by [retention](../displaced-file-retention.md), and its later writes become a conflict copy.

**Proof for the half-written upload.** Without ownership or `CAP_LEASE`, the kernel refuses a lease, and `/proc/PID/fd` of another user is unreadable. An open before the watch leaves no event.
In history A, another user writes n bytes and closes the file. In history B, that user writes the same bytes at the same time, and pauses with the file open. The client starts afterwards.
Every call that it may make returns the same in both, for as long as the pause lasts. It must upload the file in A, so it uploads it in B if the pause is long enough.
Nothing is lost by that: the next write changes the fingerprint, and the next revision is complete. The variant `earlier` checks this outcome.
Waiting for `--open-file-timeout` would only move the threshold, and delay each file of another user by 10 minutes with `--once` or `--poll`.

**Cost.** Up to a tenth of a core while such files sync, and one `statx` for each check.
