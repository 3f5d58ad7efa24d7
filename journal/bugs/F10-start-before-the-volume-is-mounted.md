# F10: sync started before its volume was mounted

**Trigger.** The state is inside the directory, so an unmounted volume looked like a new directory. Sync downloaded the namespace, without its exclusions, to the disk beneath the mount point.

| Option | Result |
|---|---|
| Pause whenever a directory that was once synced is absent | Breaks `rm -r work; tessera sync --once`, and the manual's advice to delete `.tessera` |
| Record the device number | It changes between boots, and a bind mount has that of its source |
| **Record the mount point, and the identity of the directory there** | Chosen |

The record is in the user's registry of synced directories, under the resolved and the given path. It matters only when the directory has no binding. `--once` accepts another volume at the mount point, because earlier manuals imported camera cards that way.

**Limit.** FAT and FUSE volumes have no stable identity, so for them only the absence of a mount is detected.

**Tests.** `TestSyncProcess`, "start before the volume is mounted pauses" and "another volume at the mount point needs confirmation".
