# The drive: FUSE over the sync engine

## Problem

A laptop cannot hold a project. The [first mount](mount.md) had its own copy of sync's rules and was [removed](mount-removal.md) after a test found 14 ways to lose data.
This one serves a backing directory that the ordinary engine syncs, with [stubs](stubs.md) for absent content. What remained to decide was how FUSE and the engine share that directory.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| go-fuse's node API or its raw one | Raw, with one table of nodes | The node API updates its tree after the handler returns, outside any lock that the engine's renames could share |
| Paths or a descriptor per node | Paths under one lock per namespace | A descriptor per node runs out at the first `ls -R` |
| How the engine learns of changes | FUSE reports them | inotify would count each `stat` of a stub as a read, because that opens it, and needs an instance per namespace |
| How FUSE learns of the engine's changes | It wraps the engine's filesystem | Short attribute timeouts cost a request per `stat`, and still show old sizes |
| A colleague's revision | A new kernel inode. A stale one answers `ESTALE`, and the kernel looks the name up again | Keeping the inode would change the bytes under a mapping |
| Hydration | The same inode; all handles move by `dup3` | A new inode splits POSIX locks, which was D1 |
| Is a file open? | Every handle has a real descriptor, so the engine's lease probe works | A count of handles misses a mapping that outlives its descriptor |
| Interrupts | A request ends only if its caller has SIGKILL, SIGINT or SIGTERM pending | Honoring all restarts a download at each of Go's preemption signals. Ignoring all makes a 50 GB hydration unkillable |
| Extended attributes | Refused | Sync does not store them, and `ls -l` would ask for each file's |
| Renames between namespaces | `EXDEV` | A stub names one namespace, so a move would need its content anyway |

A fresh inode has no cached pages, so its first read is a request. The drive therefore knows exactly whether a revision was read, and an open alone (D4) is no read.

## Writes

`dd` into an ignored file on ext4, three alternating runs on a machine at load 70. The ratios are large enough to survive that noise; the rates are not a claim.

| Mode | 1 GiB in 1 MiB writes | 512 MiB in 64 KiB | 128 MiB in 4 KiB | Drive's CPU for the first |
|---|--:|--:|--:|--:|
| Through the page cache | 1.40 to 1.46 s | 1.47 to 1.77 s | 3.1 to 4.2 s | 0.86 to 0.91 s |
| Direct | 0.82 to 0.89 s | 1.15 to 1.41 s | 3.4 to 3.8 s | 0.76 to 0.85 s |
| Passthrough | 0.38 to 0.47 s | 0.24 to 0.33 s | 0.13 to 0.15 s | 0.03 to 0.05 s |
| The limit: the backing volume itself | 0.38 to 0.72 s | 0.20 to 0.24 s | 0.12 s | |

A write-only file that starts empty is written directly. Small writes cost a request each, about 100 µs on that machine.
The kernel's writeback cache would batch those. It was not built: a write that has returned would no longer survive a crash of the drive, and the kernel would own the mtime.

**Passthrough was built, and then removed** by the commit "Remove FUSE passthrough from the drive". It needs `CAP_SYS_ADMIN`, so it served only root, and editors are not root.
It also broke the rule that every write is a request. A writer outlived its mount, which [destroyed data once](bugs/T260-writer-of-an-earlier-mount.md), and a mapping could write without waking the engine.
It needed a poll of each writer, a marker file, and a search of the namespace for writers after a restart. Root's tests and measurements now take the path that users take.
The figures of the next section were measured with passthrough; [later ones](drive-speed.md) were not.

### Until the server has acknowledged

`scripts/measure-drive --cache-directory /var/tmp --row-seconds 3 write card render`, 40 ms, on a 32-core VM that also runs the cluster. Its host withheld 1 to 3 cores on average. Versions alternated.

| Change | Row | Before | After |
|---|---|--:|--:|
| 24 upload batches of a file in flight instead of 12 | Write 2 GiB | 8.8, 5.7 and 7.8 s | 5.9, 4.5 and 4.3 s |
| The same | Offload 40 clips of 50 MiB | 196, 289 and 242 MB/s | 261, 277 and 280 MB/s, within the noise |
| 32 full upload batches of smaller files at once instead of 8 | Render frames of 2 MiB | 31, 34 and 35 frames/s | 31, 47 and 49 frames/s |

Both changes were in one build; a frame is one batch and a clip is not batched with others, so each row sees only one of them. Peak memory stayed near 410 MiB.

| Of the 4.3 to 4.5 s for 2 GiB | Time | Limit |
|---|--:|--:|
| The program writes | 0.85 s, concurrent with the upload | The backing volume |
| The upload reaches its rate: new connections, and the SDK's bound on bytes in transit | About 1.5 s, for 200 MiB | A few round trips |
| The rest is sent, at 700 to 850 MB/s | About 2.7 s | 96 MiB in flight at 40 ms is 2.5 GB/s, so each batch spends 80 ms in the servers |
| Hash, fsync and commit after the last block | Under 0.25 s | One round trip |

On a VM whose host withheld nothing, alternating with rclone over MinIO, 2 GiB took 4.13, 4.10 and 4.15 s against 9.2, 8.2 and 8.6 s.
A sequential read gave 713, 746 and 738 MB/s against 301, 381 and 395, and misses the target of 1,000. Its median read of 1 MiB takes 0.75 ms, or 1.5 s in all; the other 1.3 s are waits for blocks, as in [the read cache](read-cache.md).

A render is limited by its reads: eight threads get a frame in 60 to 110 ms at the median, and in 1 s at the 99th percentile, which is the same ramp. A card falls to 250 MB/s once the copy has ended and only two clips are uploaded at a time.

## Failures and wrong guesses

- **A registered descriptor outlives a crash.** After SIGKILL, the kernel kept passthrough's writable descriptors until the last process had left the dead mount, and the next engine waited for those files to be closed. The drive registers `O_PATH` descriptors.
- **Disabling splice turned errors into the end of the file.** go-fuse then takes the status from any result that is not nil. The offline tests found that before it was merged.
- **`ESTALE` is retried only once.** go-fuse's `OpenSymlinkRace` got it twice in a row from renames over its file. A deleted entry now keeps an `O_PATH` descriptor until the kernel forgets it, so an open that has resolved the name succeeds, as on a local disk.
- **`chmod 0` of a stub** made it unrecognizable for a drive that is not root, and its whole directory unreadable. All tests had run as root. Backing entries now keep the owner's access.
- **The kernel forgot a node in the middle of a move** by the engine, which crashed the drive (T206). Forgetting now waits for the lock on paths.
- **A scan is not atomic.** Random operations against a local directory differed in 2 of 40 seeds: a directory was exchanged between the scanner's `stat` and its listing, or between a scan and an install. Sync converges from that, but here an absence without a record is restored, so entries came back or landed in the other directory.
  A directory move now waits for a running scan, and the engine may not write beneath its paths before the next scan. 80 further seeds passed. The wait first ended after 5 s, because a full disk can stall a scan, which was [T214](bugs/T214-directory-move-during-a-long-scan.md).
- **An edit stayed blocked after a restore** (D11). Its hash had started before the engine knew of the new history, and asked for a revision beyond the journal. That now counts as a revision that is gone.
- **The default cache filled a small disk** with renders that were already uploaded. Disposable content now takes at most half of the space that is otherwise free.

## Tests

`test/drive` has the 14 triggers under their IDs. In those with a stale save, the colleague's revision must be a current file or part of a listed conflict or mark.
Of go-fuse's `posixtest`, three tests skip (extended attributes and `O_TMPFILE`), and two are not run: one counts the test process's descriptors, and one expects two POSIX locks of one process to conflict, which POSIX forbids.

Everything ran on Linux 7.3, as root and as an ordinary user. macOS and Windows get an error: go-fuse supports macFUSE, but the code uses `renameat2`, `O_PATH` and `/proc`, and nothing here could test a port.
