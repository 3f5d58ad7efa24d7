# J3: open files went undetected without a lease

**Found by.** A review of the code.

**Symptom.** A file of another owner, or on NFS or SMB, counted as closed.

**Cause.** Linux refuses a lease there.

**Fix.** **Partial.** The client then searches `/proc`. It still misses processes that this user cannot inspect, other machines, an open since the last listing, and everything on macOS.

**Test.** `TestOpenFileOfAnotherOwnerIsDetected`. NFS and SMB were not run.

**Cost.** Up to a tenth of a core while such files sync.
