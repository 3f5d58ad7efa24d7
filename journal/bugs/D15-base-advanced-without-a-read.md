# D15: the base advanced without a read

**Found by.** An independent test of the unreleased code.

**Symptom.** A stale save replaced a revision after its writer had first written an unchanged header, or had opened and closed the file.

**Cause.** The unchanged, still open file counted as a save of the new revision. An open without a write counts as a read.

**Fix.** Only new bytes or a read advance the base, so `touch` and an unchanged header do not. inotify shows a read through a mapping as an open and a close, but a mapping sets the atime.
At such a close, the tracker therefore compares the atime with the birth time. If they are equal, and the inode is the installed one, nothing has read the revision.

**Test.** `TestEveryKindOfStaleSaveIsAConflict`, `TestOnlyAReadMakesARevisionTheBase`, `TestOpenWithoutAReadOrMappingLeavesTheBase`.

**Rejected or failed.** Ignoring every open would make a conflict copy of every turn in an application that maps its files. Comparing the atime with the ctime works only until the next write.
The first version made a conflict of some local runs of `rsync`, which opens its target without reading it, and not of others. See [S106](S106-rsync-over-an-unread-revision.md).

**Still open.** Without the atime (`noatime`, FUSE, network volumes), or if the inode is replaced within milliseconds of the close, nothing tells an open from a mapping. It then counts as a read.

**Cost.** One `statx` for each open without a read or write. A program that writes a colleague's exact bytes without reading them, and later other bytes, gets a conflict copy.

**Why the rest stays open.** `open, close` and `open, mmap, close` cause the same events, and differ only in the atime. Without it, refusing the first makes a conflict copy of each turn in an application that maps its files.
The two programs that are known to open a file just before they replace it are recognized by their temporary names: rsync, and [GIO](S190-stale-save-through-gio.md).

## Closed by [supersession marks](../supersession-marks.md)

An open counts as a read on every volume. The stale save then fails the comparison of bytes, and is a conflict copy or a mark.
