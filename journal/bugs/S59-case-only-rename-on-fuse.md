# S59: a case-only rename emptied a directory

**Found by.** An independent test of failures that users of similar systems report.

**Symptom.** A device on exFAT through FUSE deleted its files and uploaded them under a conflict name.

**Cause.** Case-insensitivity was detected by inode number, and libfuse gives each spelling its own.

**Fix.** A listing decides. The rename goes through a temporary name, and waits for the kernel to forget the other spelling.

**Test.** `TestCaseOnlyRenameOnExfatKeepsOneDirectory`, which needs root and `exfat-fuse`.

**Rejected or failed.** Without the wait, nothing was lost, but the rename stayed pending.

**Cost.** Up to 1.5 s per case-only rename there.
