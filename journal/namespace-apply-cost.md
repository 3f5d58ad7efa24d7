# The cost of applying a commit

## Problem

Every replica applies every commit, so a microsecond in the state machine costs five. The first profile of `workloads/rename.json` put 76% of the
metadata nodes' CPU time in apply: 42% in Pebble lookups and 18% in memtable insertions, mostly CPU cache misses in the skip list.
A rename made seven lookups and nine writes.

Roofline, estimated: two lookups must reach the Bloom filters (the idempotency key and the destination), and about seven keys must be sorted, written to a table and
compacted. At 2 µs for a lookup and 1 µs for each pass over a key, that is about 20 µs for each replica.

## Measurements

`GOGC=400 go test ./internal/metadata/journal -run '^$' -bench Commit/rename -benchtime 30000x -cpu 4`: 300,000 renames among 100,000 files. The figure is process CPU time for
one rename on one replica, including flushes, compactions and the benchmark's own request encoding. The versions ran alternately on an otherwise idle 8-core AMD EPYC VM.

| Version | Commit | CPU µs, three runs | Median |
|---|---|---|--:|
| Pebble's own memtable | 54879eb | 206, 218, 196 | 206 |
| Record cache only | 637e61f | 144, 139, 137 | 139 |
| Hash memtable only | the next row, with `isCacheable` returning false | 98, 88, 93 | 93 |
| Both | bee9ca8 | 74, 78, 73 | 74 |
| + overlapped cache misses; the record cache keeps its content when it grows | b66b3c0 | 80, 64, 64 | 64 |
| + linear search in a commit's write buffer | 71af8fb | 69, 62, 63 | 63 |
| + huge pages (removed) | cb57a43 | 63, 62, 58 | 62 |
| + paged log and buffered flush, without huge pages | 9048c67 | 66, 65, 67, against 62, 65, 67 in the same series | 66 |

- **Record cache.** Heads, members, nodes and links, in fixed slots without pointers. It removes five of the seven lookups, for up to 16 MiB in each shard replica.
- **Hash memtable.** Commits need only point lookups, so paying for order on each write is waste. Writes go to a log with a hash index; a scan sorts only the record type
  that it reads, and a flush sorts the rest and lets Pebble ingest the file. Overwritten keys are never sorted. The same change replaced `DB.Get`, which ignores the Bloom
  filters of the last level, by an iterator that uses them; the two gains were not measured separately. The cost is about 600 lines, and memtables on the Go heap.
- **Huge pages** were a wrong guess. TLB misses looked likely under nested paging, but the gain is within the noise and needed `unsafe`.
- **The paged log** does nothing for this benchmark, which starts with a warm memtable. In a cluster, growing the first memtable's slice was 17% of the metadata nodes' CPU
  time during a short run, all of it under the lock that every group needs.

The cost grows with the data: 3 million creates average 111 µs each on the same VM with the default GOGC, of which compaction is 24%, flushes 17% and Pebble lookups 15%.
No part dominates any more. The next steps would be time-ordered idempotency keys, which need neither a lookup nor recompaction, and fewer allocations (87 for each rename, the benchmark's included).

## Large inputs

`go test ./internal/metadata/journal -run '^$' -bench 'Million|LongFile'`, one run on the same VM, without Raft or the network:

| Operation | Time |
|---|--:|
| Stage and commit 1,024 / 102,400 / 1,024,000 blocks | 4.0 / 4.9 / 3.5 µs for each block; one page occupies the shard for about 4 ms |
| List 1 million files | 6.3 s |
| Read 1 million journal entries | 0.70 s |
| Move their directory | 30 µs |
| Open a file by path at an old seq | 70 µs |

`go test ./test/namespace -bench . -benchtime 1x`, one run with three voters and TLS, on a shared 32-core machine with a load average of 90:

| Operation | Time |
|---|--:|
| 1 million commits to one namespace from 1,000 writers, sent directly to the shard | 30.8 s (32,000/s) |
| List them through the SDK | 21.1 s |
| Catch up on them through a watch stream | 2.2 s |
| Move their directory | 7.6 ms |
| Back up the cluster (75 MiB) | 2.8 s |

The listing is the worst. Its pages are sequential, so the shard's reads, JSON encoding and JSON decoding never overlap.

## Faster listings

The same benchmark on an idle 8-core VM, three alternating runs:

| Version | Listing 1 million files, s |
|---|---|
| JSON | 8.74, 7.76, 8.07 |
| The gateway passes the shard's protobuf entries to the SDK | 5.73, 5.40, 5.49 |
| plus one scan for each run of nearby file IDs | 4.74, 4.94, 4.18 |

Point lookups of nodes were 64% of the shard's time for a page. A directory whose files were created far apart still uses them.
Pages remain sequential, because each token comes from the previous page.

## Purge

One command rewrote every revision and journal entry of the file, and the shard applied nothing else meanwhile. Splitting only the work
would expose a half-purged history. So the first command marks the file's current node, which every read of an old revision loads anyway,
and journal reads mask the files with pending purges. Page expiry then erases about 2,048 keys per command. The gateway drives it,
and GC finishes it after a crash.

`go test ./internal/metadata/journal -run '^$' -bench Purge -benchtime 1x`: 500,000 revisions, without Raft, three alternating runs.

| Version | Longest command, s | Total, s |
|---|---|---|
| One command | 28.6, 22.6, 23.0 | 39.2, 32.9, 31.3 |
| Bounded commands | 0.18, 0.14, 0.11 | 16.1, 14.8, 14.8 |

The totals include the final page expiry. The first version shared GC's admission queue, which holds four such commands, and the chaos
test's 15 purges per second failed with 503. Purges now have their own queue and wait for it.

The path, history and purge changes together left the CPU time of a commit within the noise: 32.3, 29.6, 29.3 µs before and
29.2, 30.0, 30.7 µs after for an overwrite, and 33.9, 36.0, 34.4 against 35.5, 32.8, 36.2 µs for a rename.
