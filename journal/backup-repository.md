# A backup repository with content

## Problem

A metadata backup holds no blocks, so a fire, a stolen administrator's token or a wrong purge lost every file. A standby cluster would replicate the last two.
The copy must be independent of the cluster, incremental, and restorable from itself and a key. [The format](../docs/contributors/backup-repository.md) has the result.

## Options

Only the chosen options were built, so the others have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who moves the bytes | A host pulls through a gateway with a read-only device | Storage nodes that push scale further, but each would hold the repository's credential |
| What a point lists | Nothing: its exported `R` keys are merged with the index | A block list in each point repeats 36 bytes for each block and day |
| Bounded memory | An external sort in files without names | A scratch Pebble database stalls its writers when the disk is full, and a kill leaves it behind |
| Order of blocks | The second half of the hash | Hash order reads one partition, so three disks, at a time |
| Resuming | Read the trailers of packs that no index object names | A checkpoint is one more mutable object. Trailers also replace a lost index |
| Concurrent runs | Immutable objects with random names; the lock only saves work | Correctness by a lease would depend on pauses and clocks |
| A purge during a run | The gateway asks the shards after a failed read. The point records the block, and reads the revocations last | Holding back GC for a first backup of 28 days would delay purges, and let a read-only token fill the disks |
| Repair | `verify` records damage, and the next run stores those blocks again | Deleting a damaged pack is impossible under Object Lock, and loses its intact blocks |
| Credentials of the new cluster | A new authority with the former ID, to which devices are bound | Storing the authority's key would give it to the backup host |
| Revocations of a restored point | Its own | Those of the newest point would repeat an attacker's purges |
| Encryption | AES-GCM for each block, from the standard library | A stream format such as age has no cheap read of one block |
| S3 | minio-go with static credentials and a required endpoint | The default chain of the AWS SDK probes metadata addresses |

## Measurements

`scripts/benchmark-backup --large 3072`, on an idle machine with 32 cores, the cluster in tmpfs, and the repository on a disk. The versions alternated. All three runs are given.

| Change | Before | After |
|---|---|---|
| 16 packs in transfer instead of 8: backup, MiB/s | 653, 889, 890 | 1,091, 1,136, 1,100 |
| Its cost: memory, MiB | 236, 225, 218 | 390, 414, 378 |
| One writer at a time for an extracted file: CPU seconds | 7.1, 6.9, 6.9 | 5.1, 4.7, 5.1 |
| Groups imported in parallel: seconds for the metadata of a million revisions | 6.8, 6.9, 6.6 | 2.9, 2.8, 2.7 |

The disk wrote 1,824 to 3,356 MiB/s in bursts of a second, so the backup reached about 35% of it and the restore, at 734 to 812 MiB/s, 20% of its read rate. **That misses the target of 80%.**
These runs last 3 to 4 s. By calculation, 1.5 s of a backup are the key derivation and the rise of the disks' background rate from 4 MiB/s. A restore includes the start of its cluster, and writes three copies on the same cores.
Behind a link of 1 Gbit/s, one run on a loaded machine reached 87% for the backup and 88% for the restore. No run used 10 Gbit/s or separate machines.

Single runs on a loaded machine, beside restic 0.18.1 on the same files, before these changes:

| Input and target | Backup | Verify | Extract |
|---|---|---|---|
| 1 GiB to a directory | 2.4 s; restic 2.4 s | 0.4 s; 2.1 s | 2.2 s; 2.4 s |
| 10,000 small files to S3 at 1 Gbit/s | 2.2 s; 2.0 s | 1.3 s; 1.8 s | 2.5 s; 2.2 s |

In the first of them, the p99 of 200 small saves a second rose from 6 to 34 ms during the backup. With 300,000 and 1,500,000 blocks, a backup took 167 and 193 MiB, an increment 156 and 233 MiB, and a verification 201 and 265 MiB.
The sort buffers are full only in the second case.

## What failed

- A background read first used `storage.request_timeout`. At the lowest rate a disk's queue is longer than that, so the backup of a busy cluster would have failed. It now waits while the node is up.
- That read also retried by itself. With one node down, each collected block took 10 s before the shards were asked, and a test took 51 s.
- A resumed restore asked the nodes' local maps whether the metadata was imported. After a restart they have none until they apply their logs. `up` then took "already bootstrapped" for a finished restore in 2 of 5 repetitions. Only a linearizable read decides that now.
- A pool of pack buffers was written on the wrong guess that `bufferpool` rounds up to powers of two. It was removed.
