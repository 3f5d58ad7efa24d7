# Applying commits on a large state

## Problem

`tessera-bench fill` on five 4-core metadata nodes fell from 100,000 to 55,000 revisions/s by 38 million revisions. Pebble lookups that miss were
26 to 42% of a node's CPU, and compactions 20 to 34%. Each lookup consults every sublevel and level, so its cost grows with the state.

## Changes

- **References are merge operands.** Only a decrement needs the count. A key for each referrer would also avoid the lookup, but turns every read's
  authorization into a scan without Bloom filters; it was not built. The merged value equals the old record, so hashes, snapshots and backups do not change.
  Merges are not idempotent, which had two consequences. A view that opens during a flush had the memtable twice, so it now reads a Pebble snapshot from before the flush.
  And a batch replayed both an operand and the sum that included it, which the model tests found at once.
- **A Bloom filter of the links in new directories,** 1 MiB for each shard. A directory that predates the filter still needs a lookup.
- **Content IDs are derived** from a stored block list. A revision stored the ID twice, and it does not compress. Reads pay two SHA-256 calls, and journal reads re-encode entries.

`GOGC=400 go test ./internal/metadata/journal -run '^$' -bench Fill -benchtime 125x -cpu 1`: the first 2 million revisions, on one replica, without Raft.
The variants ran at the same time on a loaded machine.

| Variant | CPU µs per revision, three runs | Bytes per revision |
|---|---|--:|
| None | 24.2, 24.6; one run timed out | 220 |
| Merge only | 18.7, 18.4, 18.6 | 221 |
| Link filter only | 21.0, 21.5, 22.2 | 221 |
| Derived content IDs only | 22.8, 23.5, 22.7 | 152 |
| All | 14.7, 14.3, 15.3 | 154 |

In one run, the next 2 million revisions cost 14.9 µs each with all changes. The rate at tens of millions of revisions was not measured again.

The first series was wrong: 26.5, 21.6, 26.0, 28.4 and 22.3 µs. The benchmark's keys lacked the keyspace prefix, so the memtable made a bucket for each random key,
and inserting buckets was 31% of the CPU time. `BenchmarkCommit` had the same defect for the figures in namespace-apply-cost.md.

## At 41 million revisions

A metadata node's profile had 42% in applying, 28% in compactions and 7% in flushes. Resolving paths was 17%: each put of a commit walked from the root, and twice for a new file.
Consecutive puts now share their directory. The benchmark above, with `-benchtime 60x` on an idle VM, alternating: 17.4, 15.7 and 18.1 µs before, and 10.7, 12.6 and 12.6 after.

Compaction settings were compared up to 20 million revisions (`-benchtime 250x -count 5 -cpu 2`), in six concurrent processes on 8 cores, one run each:

| Setting | Mean µs per revision |
|---|--:|
| Current | 22.9 |
| Blocks of 16 KiB (also 5% fewer bytes) | 22.1 |
| Level multiplier 5 | 22.5 |
| `L0CompactionThreshold` 16 | 23.2 |
| `LBaseMaxBytes` 64 MiB | 22.4 |
| The second, third and fourth together | 21.1 |

None gains 10%, and larger blocks make each uncached lookup dearer, so the settings are unchanged.

## Other costs that grew with the data

`-bench Scale` in the same package, `-bench AccountCache` in `internal/accounts` and `-bench Backup` in `internal/backup`, on a loaded machine:

- **Finding a block's revisions** was one query over a whole namespace: 2.1 s of scanning for 500,000 commits. It is now paged, and the longest page takes 37 ms.
  An index from blocks to revisions would add a random write to every save for a query that only follows damage.
- **Listing a user's devices** scanned every device under the cache's lock: 9 ms with 40,000 users and 156 ms with 400,000. With an index it takes 2 µs.
  Filling the cache rose from 41 to 90 ms for 40,000 users (single runs).
- **Backups and snapshots** held an iterator, which keeps every table of the node while compactions rewrite it. They now hold a Pebble snapshot and renew the iterator each second.
- **A backup** allocated twice for each pair and used reflection. In MB/s, three alternating runs: the metadata node 101, 98, 103 before and 138, 218, 139 after;
  the gateway 214, 256, 209 and 218, 378, 334; the command 216, 240, 219 and 238, 366, 261. The source was in memory, and groups are still read one at a time.
- **The check after a restore** covered all partitions in one round, so any failure repeated it. A round now has 256 partitions, or a 64th of a larger table.
- **Not fixed:** listing a directory at an earlier seq scans its former names, 20 ms for 50,000 and 94 ms for 500,000.
