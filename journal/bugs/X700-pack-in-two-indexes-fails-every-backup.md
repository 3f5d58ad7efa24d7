# X700: a pack in two index objects makes every later backup fail

CI found it, as an intermittent failure of `TestConcurrentBackupsWithoutALockAreBothWhole`: "the repository does not list packs/…; repeat the backup". It came with 705836f0, and is in no release.

A backup indexes the packs that it finds without an index. If their writer is still running, as after a pause that ended its lease, that one indexes them too.
The final check of a backup looked such a pack up twice, in a matcher that passes each key once, and took it for missing. Index objects stay, so every later backup of that repository failed as well.

The check now looks each pack up once, through the iterator that the join of blocks uses. `TestBackupSucceedsWithAPackInTwoIndexObjects` failed without the fix. The two other users of the matcher have distinct keys. The fix has no cost.
