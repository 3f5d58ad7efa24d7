# Deleting a colleague's file through WebDAV

## Problem

7b4767fc accepted every `DELETE` and `MOVE`. If the device later created the path again, the gateway took both requests for one save and put the removed file back ([webdav.md](webdav.md)).
Independent tests showed that this guess fails in both directions. rclone deletes the destination before a move and after a failed upload, and no creation follows (X221, X270). Where the gateway did undo a request,
the client had already cached its result (X220), or had never meant a save (X228). The restoration itself returned fragments (X231) and needed purged content (X100).

The rule is now that a revision that the device has not seen stays current, possibly under another name, and that no acknowledged request is undone. A file manager must still be able to delete and rename.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Record a failed `PUT`, and refuse the next `DELETE` | It misses the deletion before a move, and an editor's deletion before its save |
| Refuse deletions by `User-Agent` | rclone's can be changed, and a file manager's is also that of every editor on its mount |
| Count a download as having seen the file | Each `GET` becomes a write, a person must download footage to delete it, and previews and caches download without anybody reading |
| Turn the deletion into a rename to a conflict copy | `rclone copy` would still take the colleague's file from its path, and a file manager's deletion would never delete |
| Allow the deletion after any rename by the device | That is how many editors save: rename, create, delete the backup |
| Refuse renames too | A rename loses nothing, and a file manager has no other way to do it |
| Allow the deletion after a move into `Trash` | Chosen. No save and no cleanup moves a file there, every client can, and the journal already records who moved what, so it needs no state or format |

An entry in `Trash` can be deleted if this device made its last revision, or that of a directory above it, and nobody has changed it since. A colleague's save that follows the file into `Trash` is therefore protected too.

The status is 403. The WebDAV client of macOS turns 409 into `ENOENT`, which `rm -f` takes for success. We had assumed the same of davfs2, but version 1.6.1 reported `EINVAL` for both.

## Saves by rename

After "rename, create, delete the backup", the colleague's version stays under the backup name, which sync may ignore. The new file therefore gets a supersession mark in the commit that creates it.
That needs only the last occupant of the name in the same directory, and a wrong mark loses nothing. Marking the backup as a conflict copy was rejected, because it needs the new file's ID and so a second commit.
A directory cannot have a mark, so a renamed package becomes a conflict copy in place, when a `MOVE` supplies the ID of its successor (X592).

We assumed that the gateways of 7b4767fc need only the deleted occupant of a name during a rolling upgrade. They need the whole earlier answer, which a query without `omits_restoration` now gets (X593).

## davfs2

davfs2 sends `If-Match` with the tag of its latest listing, whatever the application read. Nothing in the request shows that, except its `User-Agent`. Its tags count only as preconditions, so its saves of a colleague's file become conflict copies, as those of clients without tags do.
A mark in place of the copy would let people take turns through davfs2, but would take the colleague's version out of the tree.

The response for a conflict copy has the copy's `ETag`. Without one, davfs2 asks for the original's and caches its own bytes under it.
