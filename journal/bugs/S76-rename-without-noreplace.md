# S76: a rename overwrote a file that had just been saved

**Found by.** An independent test of durability on the devices.

**Symptom.** On FUSE, a save between the client's check and its rename was destroyed.

**Cause.** Without `RENAME_NOREPLACE`, only renames out of the state directory used `link`.

**Fix.** Every file is renamed to a private name and then linked to its destination, which fails atomically.

**Test.** `TestPortableRenameNeverReplacesAConcurrentlyCreatedFile`.

**Rejected or failed.** A placeholder made with `O_EXCL` would receive the application's write, and then be replaced.

## Without hard links

A volume with neither that flag nor hard links, such as exFAT through FUSE, keeps a window of a few system calls. An empty destination and one that is created in that window look the same to the last check.
Only three calls create a name there. `rename` replaces any file. `mkdir` is exclusive, but no file can be renamed onto a directory. `open` with `O_EXCL` creates an empty file:
a later rename onto it has the same window, and filling it shows a partial file and interleaves with an application that opens it with `O_TRUNC`. So no sequence is both exclusive and atomic.

Keeping a descriptor of the placeholder across the rename would let the client copy out a save in place. It would not see a save by rename, and a crash would leave an empty file that is committed, so it was not built.

Filling the placeholder under a write lease would lose nothing in Linux: other opens wait, and a save by rename unlinks only the placeholder. But each move would become a copy with a new inode, a large file would outlast
the 45 s for which the kernel lets an open wait, and a crash would leave a partial file under the user's name. macOS has no leases. It was not built.

**Fix.** The client probes each volume once, in its state directory. Without an exclusive rename or a hard link it applies no remote change there, and lists each as blocked.
Uploads continue, so an upgrade does not leave saves without a copy. `--allow-unsafe-renames` restores the earlier behaviour.

| Volume | Result | Checked by |
|---|---|---|
| ext4, XFS, Btrfs, tmpfs | Has the flag | The scripts |
| bindfs | Has hard links | `TestCapabilitiesOfFuseVolumes` |
| exFAT through FUSE 1.3 | Refused | The same, and the script |
| The kernel's FAT and exFAT drivers | Taken to have the flag, without a probe | Not run |
| Any volume in Windows | `MoveFileEx` without `MOVEFILE_REPLACE_EXISTING` is exclusive, and is now used | Compiled only |
| macOS outside APFS | `RENAME_EXCL` is now tried. exFAT and SMB are refused if their drivers lack it | Compiled only |
| NFS, SMB and other FUSE volumes in Linux | The probe decides | Not run |

**Test.** `TestVolumeWithoutAnExclusiveRenameOnlyUploads`. The scripts of D61, D64, D65, S58, S59 and S63 mount exFAT through FUSE, and pass the option.

**Remaining.** On a volume that has only hard links, a file that this user may not link is still renamed after a check.
