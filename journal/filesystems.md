# Direct writes and the padded log on other filesystems

Both were developed on ext4. The sources are open(2), readv(2), the kernel's overlayfs page, btrfs commit messages and OpenZFS pull requests 7823, 10018 and 16972.

| Assumption | Finding |
|---|---|
| 4 KiB alignment suffices | Up to 4 KiB sectors. A misaligned write fails with EINVAL or is buffered, and the appender handles both. ZFS 2.3 requires page alignment, and buffers writes that are not whole records. |
| `O_DIRECT` may be unsupported or ignored | Handled. Some btrfs versions, and ZFS before 2.3, buffer such writes. Durability comes only from `fdatasync`. |
| Direct and buffered I/O may be mixed | open(2) advises against it. One goroutine writes, and a read that fails its checksum is repeated after eviction. |
| No `fork` during a direct write | A storage node starts no process. |
| `RWF_NOWAIT` may be unsupported or return 0 | Anything but a complete read falls back to a blocking one. |
| Overwriting padding allocates no blocks | False with copy-on-write. Padding gains nothing there, and ENOSPC is handled as for any write. |
| Corruption yields wrong bytes | btrfs and ZFS return EIO instead. Segments handled that, and metadata nodes did not (damaged-start-files.md). |

## Runs

Linux 7.3, with loop devices for ext4 (4 KiB sectors), XFS (512 B, 4 KiB, 16 KiB) and btrfs (512 B, 4 KiB), plus tmpfs and overlayfs on ext4. The kernel had no ZFS.

- The tests of `segment`, `wal`, `pebbleengine` and `node` pass on all eight with `TMPDIR` set. With 16 KiB sectors the store falls back to buffered writes, so the four tests that require direct ones now skip.
- On each loop device, a program wrote blocks of up to 1 MiB, with direct writes allowed for six in seven, and a padded log. It was killed, and the device image was copied while
  still mounted, which drops the page cache. In 18 runs the copy held all 2,638 acknowledged blocks and as many log records, and no preallocated space remained after recovery. This does not test torn sectors or a device's write cache.

Speed and full disks were not tested on these filesystems.
