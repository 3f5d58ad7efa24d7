# D66: `get` to `/dev/stdout` replaced the redirected file

**Found by.** An independent test of data loss on the devices.

**Symptom.** `tessera get REMOTE /dev/stdout >> report.txt` destroyed the earlier content of the report, and later output went to an unlinked inode.

**Cause.** The path resolved to a regular file, which `get` replaces by a rename.

**Fix.** If the symlinks of the path lead to `/dev/fd` or `/proc/PID/fd`, `get` writes to that descriptor. It appends to the file of another process's descriptor.

**Test.** `TestGetDoesNotReplaceTheFileOfADescriptor`, and the script.

**Rejected or failed.** Opening its own descriptor's path again gives a new offset, so after `>` the shell's next write would overwrite the download.
