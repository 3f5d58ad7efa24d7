# T47: a renamed ancestor hid saves in a deselected directory

**Cause.** The records of [V5](V5-save-of-a-deselected-file.md) were keyed by path, and one whose path was gone was dropped.

| Option | Result |
|---|---|
| Rewrite the keys at each move | The scanner and several engine actions move directories, and a swap gives two of them one path for a moment |
| Follow the directory's inode | FAT and many FUSE volumes renumber inodes at each mount |
| **Store the file ID of the nearest tracked ancestor, and the path from there** | Chosen. Paths are recomputed before and after each scan, and before a report |

**Limit.** Sync does not follow a user's move of the deselected directory itself, or a move to a path that is not selected. It is then like any new directory outside the selection.

**Test.** `TestDeselectedSaveIsReportedAfterItsAncestorMoves`.
