# A save is silent only if its bytes contain the colleague's change

## Problem

An application loads a file and closes it. A colleague's revision replaces the file, and the application saves its buffer. The server accepts that, because the base revision is current.
[The earlier design](sync-read-base.md) asked whether anything had read the new revision. With `--poll`, which every macOS and Windows client uses, nothing answers, and 7 of 7 stale saves were committed silently (V1).
In Linux an indexer, an rsync delta transfer, a volume without atimes or a stopped client hid the save too (D15, D55, D56, S106, S114), and the rules against those made needless conflict copies (S83, S176, S191).

## Options

| Option | Result |
|---|---|
| More rules for events and atimes | The bug notes prove for five cases that a stale save and a turn leave the same events. It does nothing for polling. |
| A conflict copy whenever no read was seen | Every handover in macOS and Windows would be a copy. This is the fallback for doubtful saves until the cluster has version 4. |
| A mark on every handover | Sound and simple, but a mark that always appears gets ignored, and a plainly stale save would take the file's name. |
| Compare the bytes, and mark what stays in doubt | Chosen. |

## The comparison

P is an earlier version that was on this disk, R the colleague's revision and S the save. `internal/device/descent` gives a verdict, and `engine/classification.go` takes the first row that matches.

| Evidence | Outcome |
|---|---|
| S contains the change from P to R | Clean |
| An earlier version was used here, R was certainly never opened, and S is no append | Conflict copy |
| S has at least half of the 32-byte windows that R removed, and at most a tenth of those that it added | Conflict copy. It is only a mark if R was seen to be read, or if S is a past revision or an existing conflict copy, was moved onto the file, or is in a working tree. Otherwise a deliberate revert could never be saved |
| Anything else, including a purged P and an exceeded budget | Commit, with a mark |

Only the first row must be sound. Three rules for it were measured on this repository's history up to 247be6d. A turn is three consecutive versions of a file.
A stale save is the third one with the second change undone by `git merge-file`, where that merges cleanly.

| Rule for "contains" | Clean of 2,483 turns | Clean of 1,514 stale saves | Counterexample |
|---|---|---|---|
| Half of the added windows, none of the removed ones | 2,142 | 0 | Both sides upgrade the format, which is most of the change |
| All added windows, none of the removed ones | 1,558 | 0 | R flips a flag in boilerplate XML, which adds and removes no window, and both sides increment a save counter |
| Equal segments between anchors, and none of the removed windows | 1,544 | 0 | None known |

The last rule is a three-way diff whose anchors are the windows that occur once in each version. It costs 14 more marks than the second, and it is sound under sampling, because its digests cover every byte. Sets of sampled windows are not.
The test for removed windows stays for a stale save that has moved a passage which R deleted. Counting windows instead would mark each turn in which one side adds a record and the other deletes one; that was not built.

With it, the 2,483 turns give 62.2% clean saves, 37.5% marks and 0.36% conflict copies (9). Of the marks, 723 are edits of the very lines that R changed.
The stale saves give 1,469 conflict copies and 45 marks. These figures are for one P and no read events. After several unseen revisions, more of the file counts as changed, and marks are more frequent.

Ten turns and ten stale saves were made for each format below, with ffmpeg and sqlite3. Each edit draws a box or updates a row. `scripts/compare-saves` prints the verdict for any three files.

| Format | Turns | Stale saves |
|---|---|---|
| Uncompressed TIFF | 10 clean | 10 copies |
| PNG | 10 marks | 9 copies, 1 mark |
| JPEG, ProRes and H.264, each encoded again | 30 marks | 30 marks |
| SQLite | 10 marks, from its change counter | 10 marks |

No file of Photoshop, Premiere, After Effects or LibreOffice was measured. A format that stores the time of each save will get a mark at each handover.
Accepting a segment that differs in all three versions would avoid that, but it also accepts a stale save that edits the same passage as R, as soon as the two share any other change.

### Limits of one comparison

A block that all three versions have is one sample, and is not read. If the rest exceeds 96 MiB, neither are the blocks that two have, and then none. So a render in which every block differs costs no download.
gzip and zip are decoded as streams, up to 256 MiB each. An archive with bytes after it, or before its directory, is compared undecoded (T13); extra fields that only a local header has are not compared. At most 262,144 samples are kept of each version. One save downloads at most 128 MiB, and blocks that the save has are read from it.
A failed download is tried three times before it gives a mark. The first version marked at once, which marked ordinary edits at the start of a network outage.

## Which versions a save is compared with

`engine/predecessors.go` records the synced version of a file when another device's change reaches the remote tree. That state is durable before the disk changes, so crashes and stops need no rule.
It is recorded by file ID, for an application that follows a rename, and by path, for a colleague who deletes, moves or swaps the file. A save replaces both records by a [handover](later-stale-saves.md), unless it is an append.

- The save must contain the whole change from each recorded version, of which there are up to 64. The first version required that only of the last one and of the one saved here, and of the others only that no trace was left.
  That gave fewer marks, and was wrong: if the colleague's last revision adds nothing, as after an undo, a stale edit of the passage that they had changed earlier was clean (T1).
- A file without a record is the first version here, and its save is clean. After a lost state or an upgrade, the server's history stands in for the record.
- A file that a colleague adds to a package or database gets a record, so a save that drops it is marked.
- A slow save deletes the file, or renames it to a backup, in an earlier commit. A new document at that path is compared with it, and gets the mark once the old file is deleted, whenever and wherever that happens.
  A file in place of a package, or the reverse, cannot be compared, and is marked. The first version put the mark on the last move or deletion, so a replaced directory got one mark for all its files (T2, T9, T10). Each document now gets its own, in a commit before that step.
- A version that a user here takes from a path stays recorded there, because a colleague's revision may arrive at that path (T6).
- A save that returns a member which a colleague has deleted from a package is listed as an edit against a deletion, because a deletion has no revision to mark (T4).
- git rewrites its index and refs in each command. In a repository with reflogs, only those, tags and the configuration are compared: a turn appends to them, and a stale copy does not. `packed-refs` must only keep its tags (T14).
- A save that is resubmitted after a cluster restore repeats its mark, if the superseded revision has survived.

The history alone was considered, with no local record. It cannot say which versions this disk had, so a device that first received the twentieth revision would be compared with the nineteenth.

## What remains of read tracking

One bit: an earlier version was used, and the one on disk was certainly never opened. Any read or open, lost events or a restart clear it. It turns a mark into a conflict copy, which keeps the colleague's version under its name for formats that cannot be compared.
A read that was seen does the opposite. Without that, deleting a colleague's note was a conflict copy at each attempt (T8). It still is without events, where `resolve --keep copy` ends it.
The rules for atimes, rsync, GIO, `touch`, truncations, symlink targets, created members and unrecorded saves are deleted.

## What stays silent

[Later stale saves](later-stale-saves.md) closes most cases that this design first left silent, and proves the limits that remain.

## Tests

`TestRandomStaleSavesWithoutEventsAreNeverSilent` keeps buffers across crashes, mostly without events. Each save inserts a line, and each line must end in a file or in a revision that an open mark offers.
The independent checker requires the same of real processes, and no longer excuses a stale save over a colleague's revision while sync was stopped.
