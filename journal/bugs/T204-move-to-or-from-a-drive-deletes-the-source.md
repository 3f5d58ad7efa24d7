# T204: a move to or from a drive deleted the source too early

**Trigger.** `mv` takes a file to another project of the drive, or between the drive and a synced directory on the volume of its cache.

**Result.** The deletion was committed although the destination ignored the name. With a synced directory it was also committed before the upload had ended. Both sides said `synced` or `pending`, and no project had the file.

**Cause.** The search for a destination accepted a copy with the same size and mtime only on another mount, because a move within one mount keeps the inode.
The backing directories of a drive share a mount with each other and often with synced directories, but a rename into or out of one fails with `EXDEV`.

**Fix.** A backing directory counts as a mount of its own. Another process reads it through `stub.Filesystem`, so a file that was evicted after its upload still matches the server.
`test/drive/moves_linux_test.go` covers the three directions.
