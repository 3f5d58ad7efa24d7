# Lazily listed directories

## The problem

The engine listed a whole namespace, whatever the device stored. `sync --only` of one file took 46 s and 1.1 GiB at 3 million files.
A drive over 10 million files would need 2.6 GB of heap and 41 GB of stubs.

## The design

A directory can be `Unlisted`. [The manual](../docs/contributors/sync-engine.md#unlisted-directories) has the rules. The filter of synced subdirectories became the general one.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the planner avoids unlisted directories | Nothing is planned while a required one is unlisted | A rule per action: the deletions, merges, packages and groups would each need one. Calling such nodes busy: a busy node leaves the queue |
| May an unlisted directory have children? | Some | None, as first designed: an interrupted listing, or one in several pages, would have to be held in memory or undone |
| A known entry moves into an unlisted directory | List the way to it, as of the cursor | Treating it as deleted, as outside a subdirectory: a pending edit would return at the old path, and a pin would be lost |
| How other goroutines know that a directory is complete | A set of complete directories, by identity | By path: an application renames a directory before the scan. A set of incomplete ones: a directory that the engine has just created would look empty |
| A subtree with many directories | Pages of one recursive listing | One request per directory: 100,000 requests instead of 200 |
| Unloading | Stubs are removed without a record, so a crash returns them | Clearing the bases first: the departures would be recorded without their versions |
| After a restore | Filter the whole listing at the fork | Listing only the listed directories: an entry that a lost commit moved here would look created, and be duplicated |

## Measurements

`scripts/measure-selection`, on loopback. The first two rows and the last one ran on a busy machine.

| Files | Client | First `sync --only` | Next one | `status` | Peak memory |
|--:|---|--:|--:|--:|--:|
| 200,000 | Eager, one run | 2.02 s | 1.39 s | 0.63 s | 160 MiB |
| 200,000 | Lazy, one run | 0.23 s | 0.07 s | 0.03 s | 44 MiB |
| 1 million | Lazy, three runs | 0.12 to 0.22 s | 0.04 to 0.05 s | 0.02 to 0.03 s | 47 MiB |
| 10 million | Lazy, three runs | 0.14 to 0.32 s | 0.08 to 0.11 s | 0.04 to 0.05 s | 46 MiB |

`scripts/measure-drive`, over a 40 ms round trip, on an otherwise idle machine:

| Row | Target | Result |
|---|--:|--:|
| `namespace`: mount, and read one file of a directory with 10,000, among 10 million | 1 s, 256 MiB | 1.36 s, 66 MiB (one run). Among 200,000: 1.10 and 1.30 s |
| `list`: mount, and `ls -lR` of 20,000 files | 4 s | 7.5, 8.3 and 8.6 s with the cache on disk; 7.6 s on tmpfs |

**Both miss their targets.** The steps of the engine, logged on a busy machine, show where the time goes.

| Phase | `namespace` | `list` | Limit |
|---|--:|--:|---|
| Until the engine's first step | 0.26 s | 0.20 s | Three round trips for TLS and the memberships |
| First step: identity, root, locks, marks, journal and forks, in series | 0.27 s | 0.26 s | Two round trips, if the independent queries overlapped |
| Listings | 0.32 s | 0.6 s | One round trip per level, and per 5,000 entries |
| Installing stubs | 0.06 s | 3.7 s | None, if attributes came from the listing |

`ls -l` needs each file's attributes, and the drive reads them from its stub. The engine installs stubs on one goroutine, at 170 µs each, of which `stat` took 57%.
Meeting the target needs FUSE nodes that exist before their stubs. Their inode numbers must then survive the installation, because `cp` refuses a file whose number changes between `stat` and `open`.

| Change, by itself | Effect |
|---|---|
| A lookup waits for its own child, and `readdir` only for the listing | In a directory of 10,000 files, the lookup returns 0.06 s after the listing. All stubs take 1.1 s. It does not help `ls -l` |
| The prefetch budget grows fourfold instead of twofold | Three pauses of the installation instead of four. The total did not change measurably |
| A cache of the placeholders of recently read stubs, added after the rows above | `list` takes 5.7 and 5.9 s of CPU instead of 6.5 and 7.1 s, on a busy machine |

## What the random tests found

Five tests in `test/syncsim/random_listings_test.go` run lazy devices, `--only`, unloading and restores. Two failures in the first 5,500 runs were older bugs, which the deeper trees exposed:

- `--only` dropped a temporary name from the stored selection before the move was durable. After a crash, the directory at that name was uploaded again.
- After a restore, a conflict copy waited for its original's file ID, while the original waited for the name of a package that had been moved into the copy.

They did not find [T200](bugs/T200-moved-unlisted-directory-survives-empty.md), because they excuse content that any user has deleted. I had seen that case, and wrongly judged it acceptable.
