# S61: a Btrfs snapshot removed the watches of its source

**Found by.** An independent test of failures that users of similar systems report.

**Symptom.** Edits in the source were not uploaded.

**Cause.** Watches were indexed by inode number and birth time, which a snapshot keeps.

**Fix.** Their key includes the device, for changes and for reads. The stored identity does not, because device numbers change between mounts.

**Test.** `TestSnapshotAndItsSourceAreWatchedUnderDifferentKeys`.

**Cost.** None known.
