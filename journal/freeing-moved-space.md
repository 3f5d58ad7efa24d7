# Freeing the space of moved blocks

## Problem

Segments mix all partitions, so adding 10% more nodes kills about 9% of every segment. Compaction starts at 25%, so almost nothing was freed.
Drops were only in memory, so each restart repeated the handoff.

## Options

`BenchmarkFreeMovedSpace` drops one in eleven of 4,096 blocks of 64 KiB and measures the allocated blocks of the filesystem.

| Option | Freed, per moved byte | Rewritten, per moved byte |
|---|--:|--:|
| Compaction at 25% | 0 | 0 |
| A threshold that falls with free space, here 5% | 1.00 | 10.5 |
| Cold segments grouped by partition (computed, not built) | 1 | 11, once, in advance |
| Holes | 0.94 | 0 |

Grouping writes every block twice, whether it moves or not, and needs an open segment for each partition. It would make repair sequential, which holes do not.

Holes were chosen. They free only whole filesystem blocks, so segments whose records average under 16 KiB are left to compaction. On a full disk its threshold falls to 1%.

## Safety

A pin does not read its block, so nothing durable may refer to a hole. The order is: list the live records, flush the index, write and sync the summary, punch.
Headers are zeroed too, so that a scan and the audit do not count the record. The power-loss sweep models a hole as an unsynced write of zeros; it does not test a real filesystem's journal.

## Scrub

The scrub read each partition in the index's order, with a seek for each block. It now reads 1 MiB spans of a segment, and takes the records from the summary, so it needs no lookups.
With 10 KiB blocks, 8 ms for each read and 150 MB/s, the model gives 55.6 MB/s. Reading in hash order with a cold index gives 0.6.
