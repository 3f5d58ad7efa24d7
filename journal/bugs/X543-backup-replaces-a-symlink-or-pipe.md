# X543: `cluster backup` replaced a symlink or a pipe

- **Found by** an independent test of the operator's tools.
- **How it showed.** The command exited with 0, and the symlink's target or the pipe's reader got nothing.
- **Cause.** The finished file was renamed over the path.
- **Fix.** A symlink is resolved first. One without a target, and anything but a regular file, is refused before the download.
- **Tests.** `TestBackupFollowsASymlinkAndRefusesAPipe`, and the script X543.
- **Cost.** None.
