# Stubs in the sync engine

**Problem.** A laptop cannot hold a project. The first mount had its own copy of sync's rules, and [14 ways to lose data](mount-removal.md).
So the drive is a view of a private directory that the one engine syncs, and that directory needs files without content. [The manual](../docs/contributors/sync-engine.md#stubs) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Form of an absent file | A regular file of 256 bytes with a keyed checksum | A sparse file: the released client committed a punched hole as zeros |
| Who hydrates for a write | The decorator, from the revision in the stub | The planner: an `open` would wait for a pending commit, and a moved stub is not in sync |
| Commit of a stub | A put that claims the blocks of its content ID | `OpCopy`: it takes the source's mtime and mode, so `touch` would need a second mechanism. After a restore, a file ID and a revision can also name other content |
| Which absences need a record | All, also of complete files and directories | Only those of stubs: a cache cleaner deletes complete files first |
| When a record is looked up | In the scan, which stores the answer as a flag | At the commit: a rebinding has dropped the identity by then |
| Where records are | A log of independent, checksummed records | The state database: it closes while the engine is idle, and is rebuilt after damage |
| A stub of an old revision | It is written again, and keeps its identity | A lookup through the engine at each read: reads would need a running engine |
| A pinned file that is new | A stub first | Content at once, as first built: `ls` in a pinned project waited for every download |

## What the simulation and the testers found

Every random test runs each seed again with drives. These were wrong in the first version, and each now has a test.

| Failure | Cause | Fix |
|---|---|---|
| A device without a user committed a file after a power loss | The alias of an evicted file was lost, so the file looked like a new one | The log is fsynced before the state |
| A deletion right after a power loss was undone, in 2 of 400 seeds | The eviction was on disk, and neither its alias nor the state was | Until a scan is saved, a record also names the location. An fsync for each eviction would have blocked the engine |
| A download that a crash left unrecorded became a conflict copy | The missing record was examined only after newer journal entries | Known content is accepted before the restore check |
| A symlink was deleted on the server, in 1 of 500 seeds | A crash interrupted an unloading, and the old record of its directory's move explained the absence | A move explains nothing once its directory is found |
| A package stayed blocked for ever after a restore | It had one stub of lost content and other, real bytes | It becomes a conflict copy without the stub |
| A valid stub was abandoned | `missing_blocks` for another file of the commit was taken as proof | Only its own blocks count |
| Members of a package were never evicted | A guard for conflict winners outlived the conflict | The guard was unnecessary, and is gone |
| A hydrated file became a conflict, in 1 of 500 seeds | It was hashed with other block boundaries, and its revision was gone | The hydration keeps its block list |
| A damaged stub was served as content while offline | Only the planner replaced it, and nothing is planned offline | It is rewritten after the scan |
| A stub at an ignored path was the only copy of a deleted file | | It is hydrated first |
| Deletions were undone after a power loss, in 1 of 500 seeds | The only other file had lost its alias, so all inodes were new, as after a restored backup | On a drive, only an older file shows a restore. Records decide the absences |
| After a cluster restore, a conflict copy of a package uploaded a purged member again, also without drives | The purge counted as a concurrent change of the package | The purged member is removed before the package is planned |
| A stub that a crash left unrecorded became a conflict copy, in 1 of 3,300 runs | Its hydration changed the ctime, so it seemed newer than the start | Content that this process has hydrated is still compared with the history |

One wrong guess was found by reading: the log was first compacted at each drop, with an fsync under the lock that every lookup needs. Drops are now appended.

`scripts/check-stub-mutations` removes one rule at a time. The tests detect all 29. Two are found only by the random tests.
That only files in sync are evicted has no mutation, because both the planner and the policy check it, and removing the policy's check changed nothing.

## Small files

The target is 1,000 files/s for 2,000 files of 4 KiB that one thread writes over a round trip of 40 ms, until the last is acknowledged.
A timeline of one run on a busy machine showed that the engine mostly waited:

| Stage | Time | Lower bound |
|---|--:|--:|
| The application's writes, through FUSE | 0.32 ms per file, p99 2.4 ms (dedicated VM) | About 0.7 s in all |
| Hashing 128 files | 1 to 20 ms | Under 1 ms |
| Uploading 128 files: a query and the blocks | 105 to 340 ms | 80 ms, in parallel |
| A commit, during which nothing is planned | 45 to 74 ms | 40 ms |
| Reading that commit back from the journal, likewise | 42 to 59 ms | 0 |

The watch stream delivers the same entry at about the time of the reply, so the engine now waits up to 25 ms for it. That applies to all sync.
These are files/s on a dedicated VM of 32 cores, with alternating builds (`scripts/measure-drive small`):

| Cache directory | Reads the journal | Takes the pushed entry |
|---|---|---|
| Disk | 1,009, 1,042, 1,072, 1,076, 1,164, 1,219 | 1,152, 1,167, 1,187, 1,195, 1,207, 1,222 |
| Memory | 1,266, 1,330, 1,334 | 1,351, 1,398, 1,415 |

The median gains 11% on disk, but the ranges overlap there. The journal reads had also downloaded 0.6 MiB.
A run takes 1.7 s against a bound of about 0.9 s: the writes, 100 ms for the last file to settle, and three round trips.
The rest is the commit that blocks planning, because each file needs a step for its hash, its upload and its commit. Sending commits from a job would remove that, and would change the rule that nothing is planned meanwhile.

## Limits

- A restore of the cluster loses the newer content that no device has complete. A drive that has only a stub of it takes the server's version after a minute.
  If it had moved that stub onto another file, and the content is resubmitted later, the content ends as a past revision.
- A record lasts about two seconds after its scan, and across a crash. Outside damage to that same entry in that time counts as the application's change.
- On a volume whose inode numbers change between mounts, a deletion that precedes the first scan can be undone.
- The order of use is not stored, so a restart falls back to the time of each file's hydration or last write.
- An evicted file is read once more, by retention, before it is unlinked.
- `TestRandomServerRestoreAmidFaultsAndOperationsLosesNoContent` does not search `.tessera/rejected`. One seed reported a lost content that its user had rejected, and that was there.
