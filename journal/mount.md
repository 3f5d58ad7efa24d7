# The mount

## Problem

Sync needs a disk as large as the project. Editors have laptops and 50 TB projects. JuiceFS and rclone mount such
projects, but both lose one of two concurrent edits without a word.

## Structure

Three designs were considered on paper. Only the third was built, so the first two have no numbers.

| Design | Why not, or why |
|---|---|
| Run the sync engine over a virtual disk | Its three trees hold the whole namespace in memory (408 MiB for a million files), and it infers operations from scans that a mount is told exactly |
| A log of operations, replayed on the server | A save through a temporary file is four operations that must become one revision, and a refusal in the middle invalidates the rest of the log |
| An overlay of changed entries on a partial cache of the tree | The overlay is a state, so repeated saves collapse and a refusal changes one entry. The cost is a planner that orders moves and breaks cycles |

Rules that need no tree are shared with sync: names, ignore, locks, masschange, readbase, status, the database options and the SDK's scheduler.
The conflict table was at first implemented twice, because sync resolves from three whole trees and the mount from a refusal.

- **A change is an identity and a node is content.** A file that arrives at a name which another has just left swaps nodes with it.
  That one rule makes a revision out of rename-over, unlink-and-create and vim's backup rename.
- **Listings are requested at the cached tree's seq,** not at the head, because the server can read any seq. A load then only has to skip
  the entries that changed while it was in flight. No listing is ever ahead of the journal.
- **Writes are extents, not blocks.** A write therefore never needs a fetch, and works offline. Blocks are cut at the commit.
- **One checkpoint stores all changes,** after an fsync of the drafts that it names. Without that order, a power loss could commit zeros over a good file.
  Files up to 64 KiB live in the checkpoint itself, so thousands of small files share fsyncs.
- **The cache checks a CRC of each 16 KiB at every read** and never fsyncs. SHA-256 of a 4 MiB block for each 128 KiB read would cost 3.4 ms.
- **Bases name a lineage.** Comparing content IDs per process would make two SQLite processes on one device conflict with each other.

## What the simulation found

The first version passed posixtest and the five programs, and then lost an edit in 4 of its first 90 seeds.

| Seeds | Fault | Fix |
|---|---|---|
| 15, 27, 63, 87 | Two devices create one name. The loser's file becomes a copy, and its next save overwrites the winner, for whose file ID it has no base | A base is also kept for the name |
| 738, 2046, 2085, 3210 | The same within a package, whose copy has other directory IDs | Within a package the name's base is keyed by path |
| 2526 | A crash lost the base of a name, and reading the still unsent file did not set it again | The read sets it, and bases are synced within 100 ms |
| 3201 | A database's conflict name was free, but that of its log was not, so the copy was renamed forever | Conflict names avoid companions |

A seed fixes the operations but not the goroutines' schedule. A deterministic scheduler would make failures repeatable; the traces were enough so far.

A first run of 10,000 seeds found three more:

| Seeds | Fault | Fix |
|---|---|---|
| 9462 | A crash kept an fsynced file but lost its directory from the cached tree. Offline, the user made both again, and the merge gave the visible file the conflict name | A checkpoint syncs the tree first, and the visible file keeps its name |
| 5749, 7201 | This device replaced directory b by a, while another moved a into b. Each change waited for the other, so the server never refused either | A deletion is undone when another device has moved something into the directory |

The same 10,000 seeds then passed.

## Speed

All figures are from `go test ./test/mount -run Performance -measure -large-mib 1024` on a machine with a load of 35 to 100, so only CPU time and large ratios mean much.

| Change | Before | After |
|---|---|---|
| Early uploads read blocks from the draft, not from a 16 MiB copy | 511 MiB peak | 292 to 336 MiB |
| One goroutine at a time creates or renames in the cache directory; a profile had 76% of the CPU there, on the kernel's directory lock | 1,081 small files/s, 6.1 s of CPU | 1,672 files/s, 1.5 s (one run each) |
| The edges of the next files in a directory are prefetched | Two round trips per clip allow at most 12 clips/s (computed) | 244 to 308 clips/s |
| Wrong guess: the kernel's 128 KiB read-ahead limits a sequential reader | 736, 474 and 266 MB/s | 705, 295 and 326 MB/s with `read_ahead_kb` at 4096, so it stays |

A sequential read spends 48% of the mount's CPU writing blocks into the page cache of the cache directory, 14% on SHA-256, 14% on TLS and 11% on FUSE.
Not tried: serving a stream from memory and caching only blocks that are read twice. It would remove that write, but a played clip would then not be readable offline.
