# X601: a host without a record created a repository beneath an unmounted volume

- **Found by** reading the fix of [X310](X310-backup-beneath-an-unmounted-volume.md). The first run after an upgrade has no record, nor has a run with a fresh home directory.
- **Fix.** Before it creates a repository, a run also reads `/etc/fstab` and the mount units in `/etc/systemd/system`, and is refused beneath one of their mount points that has no volume.
- **Options.** The cluster could say whether the token has made a backup before. It stores only a device's last use, which the run's own first request replaces, and the same token may rightly start a second repository.
- **Test.** `TestConfiguredMountPointWithoutAVolumeIsRefusedWithoutARecord`, and the script X601.
- **What remains.** A volume that only a script mounts, on a host without a record. Nothing on that host tells its mount point from a new directory.
