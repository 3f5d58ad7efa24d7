# D68: a package update never ended on sshfs and mergerfs

**Found by.** An independent test of data loss on the devices.

**Symptom.** After the first update of a package, nothing synced, and the staging directory grew.

**Cause.** A rename by `link` gives a file another inode number there, so each discarded member seemed changed and was kept.
Keeping a package renews its directories and discards the old ones, whose files seemed changed again.

**Fix.** Since [D60](D60-rename-by-link-hid-an-open-file.md), those renames are plain ones, which keep the number. In addition, what remains of a renewal is kept without another.

**Test.** `TestInstallationEndsIfEveryDiscardedFileSeemsChanged`, and the script on mergerfs. sshfs was not tried again.

**Cost.** A volume whose inode numbers change even with a plain rename can get needless recovered copies.
