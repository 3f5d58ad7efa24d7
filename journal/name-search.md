# Search by name, and thumbnails

## Problem

Editors look for `c003` in `A001_C003_0412.mov`, so a search must match parts of names. The target is 200 ms among 10 million files, with less than 5% added to a save.
Data of released versions has no index, and splits, restores and purges all change what a search may show.

All figures are from a shared machine with 32 cores, at a load average between 30 and 240. Wall times are therefore upper bounds, and comparisons use CPU time.

## Options

| Option | Cost of a save | First page of a rare text, 10 million files | Migration, splits, backup |
|---|---|---|---|
| 1. Scan the nodes for each search | None | 10.1 s | Nothing |
| 2. Trigram postings in the state machine | 1.7 to 2.8 times the CPU time of a new name | Not built | A backfill, a key scope and larger backups |
| 3. **An index in memory, derived from the snapshot and the journal** | None in apply | 3 ms; 10.1 s once per process | Nothing |

The write side of option 2 is the commit "Write trigram postings in the state machine" (efdeb4d0), which the next one reverts. `BenchmarkCommit` and `BenchmarkFill`, three alternating runs, CPU µs per operation:

| Operation | Without postings | With postings |
|---|---|---|
| Create | 20.3, 23.9, 33.8 | 53.0, 66.3, 56.2 |
| Rename | 41.4, 37.1, 37.7 | 84.2, 99.4, 104.3 |
| Overwrite | 20.9, 23.6, 32.9 | 26.8, 42.1, 24.0 (no posting is written; this shows the noise) |
| Fill, half of it new names | 11.1, 13.7, 12.5 | 22.4, 23.5, 22.5 |
| Bytes per revision after the fill | 161 to 164 | 239 to 241 |

Every replica would pay that for every namespace, searched or not, and a render or an import consists of new names only. Postings also cannot serve a word of two letters. The read side was therefore not built.

A variant of option 3 keeps only a Bloom filter per range of file IDs, and verifies in Pebble. It was rejected by calculation: media names consist of digits, there are only 1,000 trigrams of digits, and each false positive costs a microsecond per file in its range.
With the names in memory a false positive costs a few nanoseconds per file.

## The chosen index

[The manual](../docs/contributors/search.md#the-name-index) has the structure. These decisions keep it simple:

- **It is a superset, and the snapshot decides.** Deletions, purges, moves of ancestors and membership need no handling in the index. It must only learn each new name, and every new name is a `create`, `mkdir` or `move` in the journal.
- **Segments follow file IDs, not paths.** A directory's move changes no segment, and a file ID is a page cursor that survives renames, failovers and splits.
- **The key is the history ID and the namespace.** That pair names one journal on any replica of any shard.
- **A step has a bounded cost,** and the gateway continues it. A cold search holds neither a snapshot nor a worker for long.

`BenchmarkSearch`, first page of 100 matches in one namespace, in ms:

| Text | 1 million files | 10 million files |
|---|---|---|
| Common: `mov` | 0.9 | 1.0 |
| `c003` | 2.5 | 4.4 |
| Three words: `cafe final 2019` | 12.1 | 10.8 |
| Rare, of common trigrams: `a001 c003` | 3.2 | 30.6 |
| Rare: `zanzibar` | 0.4 | 2.6 |
| Absent: `xylophone` | 0.2 | 2.3 |
| Absent digits: `9876543` | 1.8 | 21.4 |
| Absent, too short for a trigram: `zq` | 5.4 | 73.9 |
| Without an index: `mov`, `c003`, `zanzibar` | 8, 142, 967 | 6, 146, 10,137 |
| Size of the index | 29 MiB | 293 MiB |

`zq` shows the index without its trigram filter, on a text whose first byte is rare: 250 MB in 74 ms, or 3.4 GB/s on one core. The filter costs a sixth more memory.

Through the SDK and a cluster of 3 metadata nodes, over 30 namespaces, 21 searches each, median and maximum in ms:

| Text | 1 million files | 10 million files |
|---|---|---|
| `mov` | 16, 31 | 14, 27 |
| `a001 c003` | 12, 24 | 71, 125 |
| `zanzibar` | 9, 15 | 16, 53 |
| `xylophone` | 7, 16 | 11, 18 |
| `zq` | 17, 25 | 104, 179 |
| The first search, `xylophone` | 2,065 | 18,910, with 9 million new files at load 237 |

### A wrong guess: applying the journal only during a search

The first version caught up at the next search. That costs 2.5 µs per commit (25 ms after 10,000 overwrites), so a namespace with 100 saves per second would miss the target after a pause of 15 minutes.
A background task now applies the journal to large indexes every 2 s, and completes an index that a search for a common text has only begun.
The 2.5 µs are paid outside apply, on the nodes that have answered a search, and only for those namespaces.

### Saves beside searches

One client saved to the namespace of 10 million files, alternately alone and beside 64 clients that repeated the most expensive search, for 6 s each:

| | p50, ms | p99, ms |
|---|---|---|
| Alone | 5.5, 5.1, 4.6 | 18.4, 17.2, 17.2 |
| Beside 64 searching clients | 4.6, 5.5, 5.0 | 17.2, 16.2, 15.7 |

Searches have their own workers, one on these nodes, so they delay each other and nothing else. That worker finished about 10 such searches per second.

## What misses the target

The first search for a rare text after a restart, a failover or an eviction reads every node, at 0.7 to 1 µs each. It meets 200 ms only up to 200,000 files.
Of that time, about 31% is Pebble's iterator, 19% the folding of the non-ASCII names (one in 15), 12% decoding, 12% checksums and 7% the trigram filter. No part is worth the factor of 50.
Two ways remain, and neither is built. Every replica could index every large namespace at its start, which costs five times the memory, also where nobody searches.
Or each node could keep the segments in a local file, which would cost a format and the erasure of that file.

## Thumbnails

A gateway renders on request, because stored thumbnails would be derived content that purges, garbage collection and backups must track. The decoders are Go's and `golang.org/x/image`, and `bep/imagemeta` reads the orientation.

- These decoders allocate for all pixels at once, so the header decides: the request reserves its estimate from a shared budget, or is refused. A progressive JPEG keeps 4 bytes per coefficient, so one limit on pixels would either refuse the photos of a phone or admit a gigabyte.
- `draw.CatmullRom` alone visits every source pixel several times. Sampling to four times the target size first leaves decoding as the main cost.
- The first 64 KiB are read before the rest, so a video or an image with huge dimensions is refused after one small read.

Through a gateway, a first request took 0.09 to 0.14 s for 1.6 megapixels in each format, and 0.67 s for a smooth JPEG of 48 megapixels.
Go's JPEG decoder cannot scale while it decodes, which would be the next gain. CMYK TIFF, animated WebP, HEIC and raw files get no thumbnail.
