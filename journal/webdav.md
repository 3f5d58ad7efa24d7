# WebDAV without replacing unseen revisions

This page describes the design of 7b4767fc. [Deletions](webdav-deletions.md) replaced its restoring of removed files, and [late requests](webdav-late-requests.md) were added later.

## Problem

rclone, phones and file managers speak WebDAV, whose `PUT` overwrites unconditionally. No interface of Tessera may do that.
Editors also save by deleting or renaming the old file first, and rclone deletes the target after a failed upload and tries again.

## The library

| Option | litmus 0.13 | Other obstacles |
|---|---|---|
| `golang.org/x/net/webdav` v0.63 with its own in-memory file system and locks | 3 failed and 7 skipped of 104, and 1 warning | `PUT` ignores `If-Match`. A failed read answers 404 or 405, and a listing skips entries that fail, which a syncing client takes for deletions. `MOVE` deletes its destination in a separate step. Its package comment says that it is not hardened |
| `emersion/go-webdav` | Not run | No `LOCK` |
| The methods on `encoding/xml` and `net/http` | 104 passed, no warning | About 1,600 lines to maintain |

The failures of the first are in its handler (shared locks, entity tags in `If`, an invalid namespace declaration), where no file system can correct them, and its parsers are not exported. So the third was chosen.
Authentication, admission, uploads and range reads are those of the API.

Fuzzing found that `xml.Decoder` accepts `<t:0/>`, whose local name is invalid without its prefix. Stored as a property, it would have broken the directory's listing for every user. Names and repeated attributes are now checked.

## Who has seen what

A table of recent deletions in the gateway would fail at a second gateway and after a restart. The journal already has the answer: the former occupants of each path, and the device of each revision.
One query returns the occupant, whether the device has seen it, and otherwise the former occupant that the device removed. The commit states base revisions, and a conflict repeats the decision.
Only a removal with `If-Match` needs a new record, because nothing else shows that the device had the tag.

"The current revision is by this device" was not enough. Each of these makes such a revision without showing the content, and has a case in `test/webdav`:

- renaming the file and renaming it back;
- the undeletion that the rule itself performs, after which rclone's retry would have replaced the file;
- `LOCK` of the deleted path, which creates an empty file;
- moving the file over one's own, if that is done as a copy.

So the check walks back to the last write of the content, and every revision on the way must be the device's.

A directory that a program empties file by file has nothing unseen left, and the first version let a `MOVE` of a new tree replace it. If the destination is or was a directory, each path of the source is now checked, at one read per file.
Random sequences of requests (`go test ./test/webdav -run /random -seeds 1000`) then found, at the eleventh seed, that the device's own directory at the file's path hid the removed file from a `COPY` over it. The query now looks past directories.

rclone compares the size at the path after an upload, deletes the file if it differs, and tries three times. By the rule alone that would end with three conflict copies and a deleted original.
A device's saves of one day therefore update one copy, and the device cannot delete the original while that copy is open.

A `PUT` chooses its target after the body is stored. A colleague's save during a long upload then turns it into a conflict copy without a second transfer.

## Concurrent saves and documents of several files

Two devices saved one file in five styles beside a syncing device, under kills and pauses. In 60 of 658 rounds an unseen revision left the tree without a conflict:
in 59 the second device created the path between the first one's removal and creation ([T347](bugs/T347-webdav-creation-between-removal-and-save.md)), and in one a save followed the file to its backup name ([T343](bugs/T343-webdav-deletes-a-save-to-the-backup-name.md)).

The rule for single files also mixed packages and databases ([T340](bugs/T340-webdav-mixes-databases-and-packages.md)). Redirecting a package's writes to a conflict copy of the package was rejected:
rclone skips the files that look unchanged, so that copy would be incomplete. The writes are refused instead.
The check runs at each write beneath a package, so it examines 256 entries and takes a larger package as seen if those are. The limit for directories, which takes a large one as unseen, would stop the upload of a device's own package at 4,096 entries.

## Locks

A lock token is a lease beside the file's ordinary lock, in the shard. It is removed with that lock. Directory locks are stored in the same way but enforced by gateways:
checking ancestors in the state machine would add lookups to every save, for a feature that only the conformance suite was seen to use.

## Speed

[The manual](../docs/operators/performance.md#webdav) has the table. rclone needs 11 ms for each download and 33 ms for each upload of a small file, while plain requests need 0.8 and 2 ms at the same concurrency.
That fits a pause of 10 ms between rclone's requests and three requests for each upload, so the gateway is not what limits it.
A large upload takes 2.3 times as long as `tessera put`. It is one stream that the gateway must cut and hash; that was not profiled.

Listing a directory of 200,000 files sent 144 MB, and raised the gateway's peak memory from 71 to 77 MB. An upload of 1,500 MiB raised it to 105 MB.
