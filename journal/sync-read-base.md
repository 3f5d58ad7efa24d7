# The base of a save is what was read

[Supersession marks](supersession-marks.md) replace most of this. Reads now only turn a mark into a conflict copy, and no atime is used.

## Problem

A program on one device read `poster.psd` and closed it. A colleague's revision replaced the file, and the program saved its buffer.
The client took the revision on disk as the base, so the server accepted the commit and the colleague's edit left the file with no conflict.
Nine scenarios in `test/sync/bases_linux_test.go` showed this, or its siblings, on the first release.

## Learning of reads

| Option | Result |
|---|---|
| fanotify | It names the process, but merges the events of one file into one mask. A read before a save and a read after it would look the same. Not built. |
| atime alone | It works while the client is stopped, but a save by rename destroys it, and the client's own reads set it. Used only to keep a base over a restart or lost events. |
| inotify | Ordered, but it does not name the process. Chosen. |

The client makes each of its own opens between two reads of the event queue, under one mutex, and drops that open event. An access counts only after someone else's open.
Counting own opens without the mutex is not exact, because the kernel merges equal consecutive events.
Opening, reading and closing a cached 4 KiB file took 6.6 to 8.1 µs without tracking and 14.2 to 16.9 µs with it (three runs each on a loaded machine).
One inotify instance serves the whole process.

The base is one integer in each node record: unused, current, or the prefix of a content ID. A package has one base, which a read of any member advances.
With a base for each member, every `git commit` would conflict, because git rewrites `COMMIT_EDITMSG` without reading it.

## What the randomized test found

Each simulated save adds a token to the buffer that was loaded, and no token may disappear. The first version passed all scenarios with real processes and failed about half of 200 seeds.

- The client's own rename was examined a step later, when the user had already saved. The read in between was then ignored. Events are now split at that rename.
- Splitting at the *last* write event was wrong: a load and a save directly after the rename looked like a stale save. An earlier write undoes the rename, so the first one is the client's.
- A stale save was renamed aside at once. After a crash, that looked like the user's own rename or deletion of the colleague's revision. The save now first gets a durable
  base that matches neither side, and the ordinary conflict follows.
- A conflict copy was reused for a version that did not descend from it: after a read of the other version, after a restart, and for a new file in the vacant name. Each of these now starts a new copy.

A client that crashes before it has recorded a stale save cannot tell it from a save made while it was stopped. The test excuses that case, and the manual states it.
In 2 of 3,000 seeds an application saved just before the client's exchange, and loaded the other version before the client had undone that exchange.
Its next save then replaced its own first one. The test was first changed to make no such load, which hid the fault; it makes them again.
Checking for a read before the undo would only narrow the race. The client therefore no longer undoes the exchange: the displaced save becomes the conflict copy directly.
It still undoes the exchange of a package if the save has written to a file that both versions share by a hard link, because the new version is then damaged.

## A save after a colleague's rename

The application saves by path, so its save created the old name again, and the document forked without a conflict.

| Option | Result |
|---|---|
| Apply the save to the renamed file | A new export under the old name would silently replace the file that the colleague had renamed in order to keep it. Not built. |
| Give the save a conflict name | The next save creates the old name again, and `git checkout` of an older branch would lose a file from its working tree. Not built. |
| Keep the name, and commit the save as a conflict of the renamed file | Chosen. A wrong guess costs one entry in the list of conflicts. |

The node record stores the path at which the document was last used, until it is read at its new path. A deletion stores none: nothing could ever clear it, and taking turns on branches would then always conflict.
A new randomized test renames documents and directories, and allows one file without a conflict link. It found four faults in the first version:

- A read at the new path kept the old one while a file was there, so a second rename was not recorded.
- Beneath a renamed directory, another device's file that took the old path did not inherit the base, and a stale save replaced it. This lost edits in 3 of the first 13 failures.
- A save was linked when it was uploaded, but its directory could move before that.
- The moved document could be uncommitted, and have no file ID to link to. The save now waits for it.

10,000 seeds found two more: the path was lost when a new file was bound to another device's, and when a save by unlink met a pending rename.

The test makes no save and rename of one user between two scans. That is a new file under a new name to any observer.

## The path of a losing save

The loser was renamed aside and the winner downloaded afterwards, so a large file was absent for minutes, and an application could create it again.
The winner is now staged first and exchanged with the loser. A package is staged whole, from local blocks, because hard links would join the two versions.
The cost is that the loser is uploaded later, by the time of that download; after six failures it no longer waits.
A hard link for the loser would avoid the wait, but a save in place would then write to both names.

- After a crash, the scanner followed the loser's directory identity and committed the conflict copy as a rename of the package. The state is now saved without these identities first.
- A member that one side had moved out of the package made the conflict repeat forever. Its local entry is now split from the remote one.
- That extra save consumed the mark on the parent directory, so the exchange was never fsynced. After a power loss the copy replaced the original, in 14 of 10,000 seeds; the first 500 had passed.
- An ordinary replacement of a package has the same problem when it displaces a save. Dropping the identities there too was wrong: after a crash, idle devices made conflict copies in 2 of 100 seeds.
  The displaced package gets new directories instead.
- A read of a package just after its exchange was applied after the save that followed it, if another file was installed in that step. The save then replaced the previous copy, in 5 of 10,000 seeds.
- A split that was not yet saved made the deletion of its local half look like a user's, after a crash.

The changed order of operations also drew new cases for the old code. A symlink got another's target when a directory was exchanged between `lstat` and `readlink`.
A database's conflict copy was renamed a second time and lost its log. An old revision that a user kept at an excluded path was taken for a stale download when the file moved there.

## Files that stay open

- A write through a mapping causes no event, and sets the mtime only when it dirties a clean page. An fsync before hashing makes the pages clean, so the next write shows.
  tmpfs has no writeback, so a file is also hashed again when its last writer closes it, and is not replaced before that.
- A saved document and a stalled render are both open for writing and unchanged. One short timeout would commit unplayable renders. The access mode alone is not enough,
  because many programs create their output read-write. A document is a file with a lock file, or an existing file with a read-write descriptor.
