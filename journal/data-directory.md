# Tying a node to its data directory

## Problem

Nodes used paths for files and descriptors for writes, and assumed that both agree. Four tests against real processes showed otherwise
(`test/storage/directory_linux_test.go`; all four fail on 596f63c):

- A node that started on an empty mount point numbered its segments from 1. Once the disk was mounted, `vfs.Create` unlinked the disk's own first segment.
- After the segments were deleted, saves were acknowledged into unlinked files. A duplicate save was "verified" through a cached descriptor of one.
- Metadata nodes acknowledged commits into deleted Raft logs.
- A node whose disk was not mounted created a new identity in the mount point.

## Options

| For | Option | Verdict |
|---|---|---|
| Holding the directory | `os.Root` | Pebble does not export its wrapper of `os.File`, so fallocate and fdatasync would be written again. It also refuses a `segments` symlink to another disk |
| | `chdir` | Breaks every other relative path of the process, such as certificate files |
| | Paths under `/proc/self/fd/N` | Chosen: one wrapper of `vfs.FS` for segments, Raft log and Pebble. Errors need their paths restored, because the quarantine of unreadable metadata compares them |
| Vanished files | `st_nlink > 0` after fsync | Misses a rename and a mount over the directory |
| | The path leads to the same inode after fsync | Chosen: one `stat` per fsync covers all of these. A file cannot be synced after its own rename |
| Sealed segments | The directory's mtime | Too coarse for a deletion right after a listing, and blind to truncation |
| | 256 `stat` calls a second, and all segments after one miss | Chosen. A round over 82,000 segments takes 5.3 min, and `rm *.seg` is found within 250 ms. Verified pins check their own segment |
| A moved directory | Reopen by itself | Rejected: it hides what was acknowledged into the covered directory. The node keeps serving reads and asks for a restart |
| Disk ID | A file's content | Needs free space and can be torn |
| | A file's name | Chosen, like the identity marker |
| Mounts | Compare `st_dev` with the parent's | Misses a bind mount within one filesystem |
| | `STATX_ATTR_MOUNT_ROOT` | Chosen |

## Wrong guesses

- The first check of a verified pin raced with compaction, which moves the record and deletes its segment. An existing test found it. The check now follows the record.
- The alarm counted lost blocks, and stayed silent when a duplicate save had already replaced them. It counts files.
- The generation was raised before the role had read its formats, so a refusal of a newer format changed the directory.

## Limits

A pin from the index can confirm a deleted segment until the next check. Sealed segments that are deleted with their summaries while the node is stopped
are repaired by reconciliation; if that happens to all three copies, only a read or `fsck` finds it, unless no segment is left.
