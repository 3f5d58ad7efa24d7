# X250: a restore of an older backup makes an erased version current

**Found by** an independent test of the operator's tools. A file was saved again after a metadata backup. Its first version was purged, garbage collection erased it, and the backup was restored. The file then gives `block_lost`.

**Cause.** The backup knows only the first version, whose bytes an administrator has erased. The bytes of the second are on the disks, but the only record of which blocks form it was in the lost metadata.

**This is not fixed.** A restored cluster can serve that file only if one of the two survives:

| Option | Why not |
|---|---|
| Keep the first version's bytes while a backup names it | The cluster cannot know which backup files exist, or when one is destroyed. It would have to keep every version that any backup has ever seen, so a purge would free nothing |
| Keep what the newest backup names | A restore of any older one has the same result, and one forgotten backup stops all purges of later saves |
| Put the successor into the purge's revocation | Its block list is unbounded, and every gateway stores every revocation. It would also make one file newer than its package or database |
| Delete the file in the restore | Devices would then delete the copies from which they can upload it again |

The loss is bounded and reported. The bytes stay for `gc.trash_period`, now also through a drain ([X343](X343-drain-discards-the-trash.md)). After that the alarm `lost_blocks` names the file, the cluster is unhealthy, and a synced device uploads either version. A [backup repository](../../docs/operators/backup.md) holds the content itself, and is not affected.
