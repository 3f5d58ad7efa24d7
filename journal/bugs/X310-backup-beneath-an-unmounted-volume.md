# X310: a backup created a new repository beneath an unmounted volume

- **Found by** an independent review of the contracts with the kernel and libraries.
- **How it showed.** With the NAS unmounted, the daily `backup run` printed "Created a repository" and exited with 0. The next mount hid that point.
- **Cause.** Nothing told an absent repository from a new one.
- **Fix.** Each run records the mount point of its directory in the user's configuration directory. A run at or beneath a recorded mount point without a volume is refused. A run that cannot write the record creates no repository.
- **Options.** Requiring an existing directory does not cover a repository at the top of its volume, because the bare mount point is an empty directory. A flag for the first run covers every case, and breaks each script that creates a repository. A record of each repository would refuse a new disk in a rotation.
- **What remains.** A host without the record is not protected: before its first run with this release, or if each run has a fresh home directory.
- **Tests.** `TestBackupIsRefusedBeneathAnUnmountedVolume`, and the script X310.
- **Cost.** The first run needs a writable configuration directory.
