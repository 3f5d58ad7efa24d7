# The block index on disk

## Problem

The index was a hash table in memory, rebuilt from every summary at each start. With 50 million blocks a store took 3.6 GiB and 10.6 s to open.
Repair and GC listed a whole partition under the mutex that writes need, and a node that went out with 7 million blocks took save p99 to 2.9 s.

## Pebble or own runs

Pebble was the first candidate. Reading its source (v2.1.7) showed four conflicts with what a storage node promises:

- A failed write or fsync of its MANIFEST calls `Fatalf`. A storage node must survive a full disk and a failing fsync.
- `Open` writes files, and a full disk must start.
- A failed flush is retried at once, and writes stall behind it.
- It has no lookup that refuses to block, which a connection's reader needs.

The keys are uniform hashes with values of a fixed size, so sorted runs need no compression, block cache or log. Commit fb0c225 has the comparison
(`-bench Engines`): 4 million entries, one run each, on a loaded machine.

| CPU time per operation | Runs | Pebble |
|---|--:|--:|
| Check for a duplicate, then insert | 1.7 µs | 17.6 µs |
| Find a present key | 4.2 µs | 16.5 µs |
| Find an absent key | 1.0 µs | 17.1 µs |
| Bytes written per entry | 134 | 364 |

Pebble had a 64 MiB cache, filters and no log, and was not tuned further. Its absent keys cost as much as present ones, so tuning would probably narrow the gap. The fault behaviour decided.

## Memory or disk

`BenchmarkVolume`, 50 million blocks, four threads on a quiet machine, three alternating runs, files in the page cache. Median and worst. The memory design is 267f86d.

| | Memory | Disk |
|---|--:|--:|
| Start | 10.6 (12.7) s | 0.11 (0.12) s |
| Peak memory | 3,683 (3,702) MiB | 303 (303) MiB |
| Write of a new block | 1.5 (9.7) µs | 2.8 (2.9) µs |
| Pin of a new block | 0.33 (0.36) µs | 0.54 (0.61) µs |
| Pin of an old block | 1.0 (1.2) µs | 6.0 (6.4) µs |
| Pin of an absent block | 0.45 (0.50) µs | 0.95 (1.8) µs |
| Read of an old block | 3.4 (3.6) µs | 6.8 (9.9) µs |

Disk wins: a save's three writes and pins gain about 5 µs, of about 350 µs on the storage nodes. The loss that the table does not show is a cold page on an HDD:
one seek for each old block, so an edit of a file of 500 old blocks can cost each member seconds. `--index-directory` exists for that. It was not measured on an HDD.

The filters are the one part of memory that grows with the data, by 2.1 bytes per block. Paging them would make every write of a new block read the disk.

## Decisions within it

- **Stamps go into the runs.** A bounded table with a floor per partition for evicted stamps would be safe, but under steady writes the floor is always the current epoch, so nothing would be collected.
  Instead each entry has its stamp, flags and trash time, and only the process that wrote a run decodes them.
- **The manifest stays with the segments,** and runs have random names. An old or foreign index disk then lacks a named run and is rebuilt.
- **A damaged page ends the process.** A rebuild loses the stamps, which is safe only with a restart's new minimum stamp and reconciliation.
- **The memtable** was a B-tree at first (fd168e1). Its comparisons took half of a write's CPU time. It is now a log with a map, sorted at the flush.
- **A pin checks its segment's file** unless that was done within 100 ms. The background check alone took 5 minutes for 82,000 segments.
- **Repair lists windows** of about 32,768 blocks. With one pass over the windows, the simulation's test of the order failed: the last copies of a later window waited for ordinary ones.
  A large partition now gets a first pass for last copies only.
- **A quarantine is durable now,** so a checksum failure is confirmed by a second read after an eviction.

## What the tests found

A segment that another file had replaced lost its entries, but its old summary brought them back at the next start. The summary is now deleted with the entries.
The defects `skip-index-replay` and `skip-index-sync` show that the power-loss sweep can fail, and the first also that the repair simulation can.

Small blocks seemed to be repaired slowly on a large index. The limit was `repair.max_block_rate`: a node copied 8,000 blocks/s with 5% of a core, and about 200,000 without the limit (one run, loaded machine).
