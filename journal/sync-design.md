# Sync client: design, and what the random test found

## Problem

Reconcile a disk that applications change at any moment with a journal, through crashes, without losing a byte, for a million files in 512 MiB.

## Decisions

Rejected options in this table were reasoned about, not built. Measured choices are in sync-performance.md.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Tree model | One node with local, synced and remote entries; equal entries share a pointer | Three maps by path: a directory move rewrites every key, and three copies do not fit. Trees only in the database: a lookup per planner step |
| Planner | One action at a time, following dependencies to the first one that can run; cycles show up in that chain | A whole plan per pass: every action needs revalidation against the ones before it |
| Work order | A stack, newest change first | A queue: a save waits behind a million pending files |
| Identity of a file | Name first, then inode with birth time; deletions and renames wait 3 s | Inode first: Blender's `mv s s1; mv t s` gives the history to the backup |
| Open files | A lease, taken and dropped at once: three system calls | Scanning /proc: cost grows with the processes. A quiet period alone: a render may pause for 20 s |
| Replacing a file | `RENAME_EXCHANGE`, examine the displaced file, exchange back if it changed | Check, then rename: loses a write between the two |
| Packages | Assemble from hard links, exchange the directory. The commit moves the directory away and back, so two commits to different members conflict | A package type on the server: more API for the same precondition |
| State | Pebble behind a filesystem that retries ENOSPC, because Pebble exits on a failed log write | bbolt: its mapping counts toward the memory target. SQLite: another large dependency |
| Status | A Unix socket outside the directory; the watcher causes one event and waits for it before answering | A status file: stale after a save, and unwritable on the full disk that it should report |
| Bandwidth | Limit at the connection, in chunks of 10 ms | Limit file reads: twelve 4 MiB batches leave as one burst |

## What the random test found

test/syncsim runs three engines against the journal state machine. Before any disk operation or request, a user operation, a crash or a lost reply may occur.
One test checks convergence and that every content that no user destroyed survives (a losing save may survive as a revision of its conflict copy).
The other has one user and requires an exact copy with no commit from the other two devices; it found what the first could not.
The scripted cases found none of these.

| Symptom (failing seeds in that run) | Cause | Fix |
|---|---|---|
| Packages download for ever (66 of 200) | The staged check was missing | |
| An idle device revives a deleted file (9 of 200, with the next two) | Crash between install and save; after the restart the journal had moved on, so the download looked like a new local file | The remote tree is fsynced before the disk changes, and a start-up phase matches the disk against it before newer entries are read |
| A package becomes "recovered" | Half removed, the displaced directory no longer matched its checksum | Rename before removing |
| Endless package conflict copies | The other side's change to an entry that was moved in counted as a change to the package | |
| Another user's edit of a conflict copy is only in the history (3 of 400) | Later losing saves replaced the copy | Reuse a copy only while its checksum is unchanged. This departs from "one copy per file and device" in favour of never overwriting |
| A deliberate return to an old version is dropped (1 of 400) | "The local content is a past revision, so the server wins" was applied to every conflict | Only for files that predate the run and revisions newer than the base |
| **An edit is destroyed** (4 of 4,000) | A download was hard-linked into a package; a crash left the temporary name; the resumed download wrote through it into the user's later edit | Move downloads, never link them. The link-and-unlink rename for macOS and Windows had the same fault |
| Sync stalls (4 in about 4,400) | A dependency cycle through a package; a retry count that was reset; a stale listing error; two nodes with one identity | |
| Moves while stopped look like a backup (1 of 2,000) | Swapping two files back gives past content with an older mtime | Content that has just left another file is no evidence |
| "NAME (moved 1)" survives (1 of 2,000) | Crash in the middle of a swap | |

Two wrong guesses: one loss was the in-memory filesystem allowing a hard link to a directory, and the first tracing of the real loss hid the staging directory, where the cause was.

At 2fd7347, seeds 1 to 10,000 passed in both tests. 40,000 further seeds then gave 17 failures:

| Symptom | Cause | Fix |
|---|---|---|
| Content only in the history (2) | Two devices move identical files over each other; each sees one unchanged file and one deletion | A move onto a file counts as an edit, and any new revision wins over a deletion |
| An edit appears in two files (1) | A recovered package shared inodes with its successor | Copy its files |
| Conflict copies from an idle device (9) | A crash after a download or move onto a name that had just been freed; the scanner saw an edit of the old file | Prefer the entry to which the server gave the name |
| Deletions undone as a backup (5) | Moved files counted as new inodes; edits that the running client had seen counted as evidence | |

At c5f082b, seeds 1 to 10,000 and 900,000 to 909,999 (new) pass in both tests. Backup detection remains a heuristic; when it is wrong, it restores files and says so.
The in-memory filesystem undoes directory changes in order, as a journaling filesystem does; it does not reorder them.
