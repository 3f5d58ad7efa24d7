# Retention of displaced files

## The problem

Sync replaced or deleted a file by renaming it into the staging directory, checking its metadata and its lease, and unlinking it. Both checks have blind spots, and each one lost a user's bytes:

| Blind spot | Bugs |
|---|---|
| A descriptor that the client cannot see: any on macOS, another machine's, or another user's without a watch | [J3](bugs/J3-open-files-without-a-lease.md), [D63](bugs/D63-close-hides-writer-of-another-user.md) |
| A write that keeps size and mtime, where the client's own rename overwrites the ctime, or the volume has none | [D58](bugs/D58-edit-with-a-preserved-mtime.md), [D61](bugs/D61-edit-on-a-volume-without-ctimes.md), [D65](bugs/D65-unverified-member-was-discarded.md) |

Each earlier fix added a detector, and the caution of the detectors caused further bugs: files that stayed in use for 10 minutes ([S200](bugs/S200-merged-closes-keep-a-file-in-use.md)),
and packages that were updated file by file because copying them could lose an unseen writer ([J8](bugs/J8-package-atomicity.md)).

## The decision

The unlink is the only step that loses anything, so it waits for proof. The inode moves to `.tessera/displaced`, where no application can open it again. One probe that finds it closed is therefore final.
A job hashes it after that probe, and unlinks it if it has the content of the replaced version. With any other content the inode is renamed to a conflict copy, so an open descriptor goes on writing to a synced file.

| Release | Where |
|---|---|
| A write lease is granted | Linux, the user's own files on a local volume other than overlayfs |
| An open with share mode 0 succeeds | Windows |
| The boot ID has changed | Local volumes in Linux and macOS |
| 7 days have passed, and the file is not seen to be open | Everywhere else |
| An inexact probe (`/proc`, a lease on a network volume, `lsof`) finds it closed; oldest first | Above a tenth of the volume or its free space, and after a download has met a full disk |

If files that no probe releases exceed both a tenth of the volume and its free space, a replacement waits with that reason. One whose file is known to be closed does not, since it adds nothing to that total.
Files that only wait for their hash do not count either. Otherwise one large replacement would block all others while it is read.

The name of a retained file holds its time, the boot ID, 64 bits of the content IDs of both versions, the IDs of its node, file and nearest remaining directory, and the key of its group. One rename records all that, without a further write or fsync.
The staging name has the same fields before the exchange, so recovery after a crash continues with either version. A package has one manifest instead, and is retained file by file:
as a directory it could still be opened through a working directory.

Small and large files have a lane each, with one job at a time. A file that stays is examined every second, or every 10 ms times the number of such files, and at each full scan. Status is `pending` until its first hash.

## Groups

A late SQLite transaction changes only the log, and is useless without the database that it extends (T46). A primary file and its companions are therefore one unit at each step:

- **Replacement.** If the server changes any file of a group and one of them is not known to be closed, all are displaced. The unchanged ones are rebuilt from local blocks. Otherwise the hidden connection would write into the colleague's version.
  Where no exact probe exists, each delivery of a log thus costs a local copy of its database.
- **Release.** The files share a hash of the name and inode of the primary file. One job examines them, and unlinks all or none.
- **Recovery.** All move under one conflict name, the primary file first. If a crash has left the primary file in the synced tree, it is found by that hash and copied. A log without any database gets the suffix `.orphaned` and no link to the colleague's log.

Copying the current database only at the recovery was rejected as the general rule: by then it may be a later version. So was a hard link to it, which follows later edits in place.

## Options

| Option | Result |
|---|---|
| Read the file before its replacement | It was used on exFAT. It delays the colleague's change, and misses later writes. Deleted |
| More detectors | No detector sees another machine, or another user's open before the watch |
| Keep every file for 7 days | Doubles the space of each edited file even where a lease gives proof at once |
| A database record for each file | It must be durable before the exchange, which is one more fsync in each delivery. It is also lost with the state |
| Names alone | Two hints had to go to the database; see below |

## What failed

- **A content ID is not a hash of the bytes.** It covers the block boundaries, and a large file keeps those of its predecessor. The download overwrites the node's block list before the exchange.
  Asking the server for the old list fails after a purge, and the needless conflict copy would upload purged bytes again. The state now keeps a replaced list (key `z`) until no file needs it.
- **A stamp in the name, to spare a read at each start.** The rename that stores it sets the ctime, so it could cover only size and mtime. 20 of 1,500 seeds of the simulation ended with a write that had reset the mtime
  and was not yet recovered, because a restart hid it until the release. The whole fingerprint is now a hint in the state (key `q`).
- **Deleting the write watches.** The plan was that retention replaces them. It does so for displaced files only. An edit with a preserved mtime to a member that the new package links, or just after an exchange,
  is never displaced, and the client's link or rename hides it. `TestEditThatKeepsSizeAndMtimeIsNeitherDestroyedNorHidden` has those cases, so the watches stay for installed files.
- **The prototype's search of all synced content IDs** would accept a late write that happens to restore any other file's content, and needs an index of them. Two expected IDs suffice.
- **Releasing a file that has another hard link** (T41). The other name receives later writes only while it exists, and a snapshot is rotated away. The links that sync makes into a new package are in its manifest and never reach the store.
  A link that a crash leaves to the installed file is recognized at the recovery. The cost is a needless copy if a user edits through another link while the file is retained.
- **The root as the fallback location** (T42). A selection or pattern may omit it. The name now holds the nearest directory that the deletion spares, and a copy that would not be synced stays in the store and is reported as blocked.
  Choosing any other synced directory could put one client's file behind another client's share link.
- **Linking a copy only by the recorded file ID** (T52). A move across a package boundary deletes a leftover node that has none, and a restore invalidates all. Such a copy is linked by name, or to itself after its first commit.
- **A tenth of the volume as the only bound** (T49). No probe can show that a file of another owner is closed, so such files blocked replacements on a nearly empty disk. Trusting `/proc` for them would lose the writes that retention exists for. They now stay while the free space is at least as large.
- **Ignoring a listing during the first hash.** A write between the hash and its completion left status `synced` until the next poll (seed 2003126 of the simulation). Nothing was lost. The completion now compares the listed fingerprint.
- **Keeping a changed file from the staging directory by itself after a crash.** The crash sweep of groups showed a log that returned alone, and then one that returned with the staged successor of its database.

An `open` that resolved the path just before the rename is not yet visible to a lease. A file is therefore kept for at least 250 ms, and probed again then.

## Cost

A receiver ran `sync --once` after a colleague had rewritten every file, of about 450 bytes each, on ext4. The two programs alternated, on a shared machine with a load average near 100, so wall times are noisy.

| Files replaced | 247be6d: wall, CPU (s) | With retention: wall, CPU (s) |
|---|---|---|
| 5,000 | 6.4, 6.1; 6.4, 6.0; 7.9, 6.9 | 5.6, 6.2; 6.2, 7.3; 5.6, 7.1 |
| 20,000 | 24.3, 26.2; 23.1, 23.0; 22.9, 24.8 | 21.0, 24.0; 21.3, 24.6; 22.7, 25.9 |

A first download of 15,000 files displaces nothing. It took 1.7 to 1.8 s of user time against 1.8 to 1.9 s, and its system time varied from 6.5 to 15.0 s against 5.6 to 9.4 s.
One mixed run of 15,000 new and 5,000 replaced files took 34.9 s of CPU time against 14.8 s. That was not repeated or explained.
A large file costs one more read, or two where it was not closed at the first one. `TestBurstCostsAConstantNumberOfOperationsPerFile` counts the operations for 20,000 files.

## Tests

`TestRandomWritesThroughHeldDescriptorsAreNotLost` opens files undetectably, and writes through those descriptors wherever the inode is, among crashes and power losses. It fails if sync unlinks an open file, or a write is in no file at the end.
With an immediate unlink in place of retention it fails, as do the crash sweep and the tests of D61 and D65.

The probes of macOS and Windows are compiled and have not run. The parser of `lsof` is tested in Linux against a script with its output format.

## Limits

- Without an exact probe, a write is lost if its descriptor stays idle for 7 days, or if the volume is short of space and the inexact probe cannot see the process.
- The `-shm` index of a SQLite log is not synced, so it is not displaced with its group.
- A late write to a member returns as that one file with its companions, beside its package. The other members are in the history.
- Purged content stays in a retained file until its release.
