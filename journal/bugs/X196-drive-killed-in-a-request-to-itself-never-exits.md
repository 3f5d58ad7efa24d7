# X196: a drive that was killed in a request to itself never exited

**Found by** an independent test of the drive.

**Symptom.** After SIGKILL during the resolution of a symlink, the process and its mount hung until root aborted the connection.

**Cause.** The engine followed symlinks through its own mount. A thread that waits for an accepted FUSE request cannot be killed, and keeps `/dev/fuse` open.

**Fix.** The resolver walks each path itself, and reads the components beneath the mount point in the backing directories. The synced directories of the same service use that mapping too.

**Test.** `TestResolveLinksReadsOnlyMappedPaths` in `internal/device/localfs`, and the script X196.

**Cost.** None known. By reading, a kill can still hang while the drive invalidates an entry or flushes a mapping, because the kernel then waits for other requests.
