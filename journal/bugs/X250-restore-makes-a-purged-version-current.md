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

## A check by a non-author

**The table does not show that no fix is possible.** It omits one option, and one of its rows is wrong. No fix was built, and the bug stays open.

After the script's restore, all three copies of the second version's block were still on the disks. A commit of the same block list got `missing_blocks`, because a restore replaces the secret of the upload tokens. So only the list is lost, which is 36 bytes for each block, and only a server could commit it again.

| Option | What it would fix | What stands in the way, by reading |
|---|---|---|
| The purge stores the lists of the last versions as blocks, and its revocation names those. After a restore, a gateway commits the list of each file whose current version is erased | A backup of any age, with a bounded revocation. The gateway [reads those lists](X570-purge-erases-versions-before-a-lost-one.md) already | A full cluster, on which a purge with a short trash period is most likely, cannot store them. They need references that nothing ever releases. The replay would need storage before it serves. A device with a still later save would get a conflict copy, where it now resubmits cleanly, and a package would mix two times |
| Keep the versions that were current at the newest metadata backup | The restore of that backup. A forgotten backup keeps only one version of each file, and does not stop the purges of later saves as the table says | Older backups stay affected. A purge would no longer free what the manual says, which `TestSupersededPurgeAndQuotaHoldThroughASplitAndARestore` requires. With daily backups, the default trash period of 72 h already covers this case |

The first option is the one to build. It should restore a whole package or none of it, and needs a test with a device that has a later save.
