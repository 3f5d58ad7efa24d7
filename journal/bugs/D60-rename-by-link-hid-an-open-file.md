# D60: on FUSE, a renamed file no longer counted as open

**Found by.** An independent test of data loss on the devices.

**Symptom.** On bindfs, the conflict copy of an open document was removed after a colleague's resolution, and the next save through its descriptor was lost.

**Cause.** The fix of [S76](S76-rename-without-noreplace.md) renames with `link` and `unlink`. libfuse gives the new name another kernel inode, on which a lease sees no earlier descriptor.

**Fix.** A rename into the state directory, where no application creates files, is a plain `rename`. Elsewhere `link` still reserves the name.
If the file is open, a `rename` onto that link follows. The volume ignores it, but the kernel moves its inode to the new name.

**Test.** `TestRenamedFileStaysOpenOnLibfuse`, and the script.

**Rejected or failed.** A plain `rename` of every open file would bring back S76 for those files.

**Cost.** One lease probe for each rename. If the file is open, another file that is renamed onto its new name between the two calls is replaced.
