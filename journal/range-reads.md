# Range reads

## Problem

A cold range of 64 KiB took 12.9 ms, and MinIO took 1.8. `scripts/measure-media ranges` showed why: for each range a storage node read and sent a block of 4 MiB,
and the gateway hashed it. Only a whole block had a digest.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Smaller blocks | 64 times the references, index entries and pins | Not built |
| Send the range unverified, or verified by the node alone | A wrong offset or record would reach the reader | Not built |
| A hash tree as the block's address | Cryptographic proof of a range, but every stored hash and every client changes | Not built |
| A SHA-256 of each piece | A second pass of 0.76 CPU s per GiB at each writer. Stored beside the data, it proves no more than a CRC against a node that lies | Not built |
| An independent CRC32C of each piece | A second pass beside the block's checksum, at the gateway and at three nodes | Not built |
| **The running CRC32C at the end of each piece, masked with a hash of the block's reference and the offset** | No further pass: the last entry is the block's checksum. 64 hashes of 40 bytes, and 256 bytes, per block | Built |

The mask is not a CRC seed because a CRC is linear: the errors of a wrong offset in two entries could then cancel systematically.
A node could derive the table from the gateway's checksum. The gateway sends it anyway, because only there is it known to belong to the hash.

## Layout

The table follows the data, so the data stays contiguous and at its old offset. A range then takes two reads, up to 4 MiB apart, and does not read the header.
Entries between the pieces would need one read, which should save about half a rotation on a hard disk, but every whole read would have to move the data. That was not built or measured.

A record's length follows from its size, in the index, the summaries, compaction and hole punching. One spare bit of the size marks the table in both files, so neither grew.
The index counts the table as referenced bytes. Otherwise every segment would have dead bytes, and `gc run` would rewrite all of them each time.

A damaged entry quarantines the record, although its data may be intact. A table is 0.006% of a record, and one rule for all damage keeps repair as it is.

For a record without a table the node answers with an empty reply, and the gateway reads the whole block. Sending the block in that reply would save a round trip,
but would put 4 MiB on the interactive connections, outside the buffer budget. Nothing adds tables to old records, except repair: compaction does not hash.

## Deep in a large file

The metadata service returns the list of pages, and the gateway reads the one page that it needs. It keeps 1,024 pages by hash. A page is used only after the file
was opened under the caller's scope, so the cache grants nothing. The list of pages is still sent for every range: 40 bytes per 4 GiB.

## Results

`scripts/measure-media --large-mib 768 ranges` and `--large-mib 256 deep-ranges`, each on eight cores of a dedicated VM, with the data in memory. Old (dfe619e0) and new alternated three times.
**Only the third pair is clean:** the host withheld 114, 76, 14 and 28 CPU seconds in the four runs before it, and the first old run timed out.
Cells are medians of 32 to 48 reads in ms, in the order of the runs. The new build also has the [changes for CPU time](download-cpu.md).

| Range | Old | New | New, in parts | MinIO |
|---|--:|--:|--:|--:|
| 64 KiB | 15.8, **12.7** | 4.2, 3.4, **1.6** | 5.2, 2.9, **1.4** | 4.0, **2.2** |
| 1 MiB | 17.7, **12.2** | 17.5, 8.1, **5.0** | 16.0, 8.1, **5.6** | 6.7, **5.1** |
| 64 KiB through a link | 16.6, **11.9** | 5.7, 6.4, **3.3** | 5.7, 6.6, **3.2** | 3.5, **2.2** |
| 1 MiB through a link | 18.6, **12.6** | 16.1, 11.1, **6.1** | 19.0, 10.2, **6.4** | 5.8, **4.0** |
| 64 KiB in a file of 256 GiB, with a cold page | 17.4, **11.9** | 4.7, 4.2, **2.3** | | |
| 1 MiB there | 17.5, **12.5** | 19.0, 9.0, **5.5** | | |

The target of 1.8 ms for 64 KiB is met in the clean run, for a file of one page. **The target of 3 ms for 1 MiB is missed**, as are both targets for a cold page and for links.
A link reads the metadata three times in sequence, and a cold page adds one read. At the CPU costs of a large download, 1 MiB takes about 1.5 ms in `curl`, and 1 ms each in the node and the gateway.

A wrong guess: reading a range of 1 MiB in four parts at once should let the gateway send while it receives. It gained nothing ("in parts"; the 64 KiB rows run the same code, and show the noise).
The commit "Read a short range in parts of 256 KiB" has that code. The rest of the gap has not been explained. Hard disks and long links were not measured.
