# Sync client: speed, memory and chunking

All runs use `scripts/peers/benchmark-sync`. Unless stated, the machine was a busy 32-core VM (load average 20 to 130), and the commit 9e636a4.

## T9 beside Syncthing 2.0.15, three alternating runs

| Work | Tessera | Syncthing, lowest delays | Target |
|---|---|---|---|
| 1 KiB, p50 / p99 ms | 122 / 395, 121 / 137, 122 / 137 | 10,000 with default delays, 3 saves | p99 500: met |
| 10,000 x 16 KiB, s | 3.93, 3.29, 3.32 | 63.02, 64.13, 61.5 | 10 times: met, 19 times |
| 2 GiB, s | 7.64, 7.57, 7.65 | 12.73, 6.57, 11.85 | 2 times: **missed**, 1.55 times, and slower than Syncthing's best run |
| 1-byte edit | 65,536 bytes; 7.69, 2.19, 1.66 s | | under 1 MiB: met |

100 ms of a small save is the settle delay.

The 2 GiB file spends 5.0 to 5.6 s until the commit reaches the other device, and 2.0 to 2.6 s in the download. Three copies and the download put 8 GiB on the one disk,
where Syncthing puts 2. At the disk's 1.4 to 1.7 GiB/s that is 4.7 to 5.7 s, against a target of 5.9 s. The servers used 53 to 60 s of CPU and the two clients 11 to 14.
Not tried: downloading staged pages before the commit. It overlaps the phases but not the disk's work, and would expose uncommitted content.

## Writing a download

A separate program wrote 1 GiB from 8 goroutines and called fsync. Seconds, three runs:

| Variant | Time | Decision |
|---|---|---|
| 64 KiB writes | 1.28, 1.38, 1.20 | |
| plus `sync_file_range` every 4 MiB | 0.87, 0.91, 0.87 | kept |
| plus `fallocate` | 0.64, 0.63, 0.60 | kept |
| 4 MiB writes with `sync_file_range` | 0.60, 4.95, 4.70 | Expected to win; erratic, cause not found |
| `O_DIRECT` with `fallocate` | 1.02, 0.98, 1.05 | 0.2 s of CPU against 3 to 4, but slower, and needs aligned blocks |

## Fixed-size against content-defined blocks (2 GiB, 64 KiB blocks)

| Work | Fixed: bytes sent; s | Content-defined: bytes sent; s |
|---|---|---|
| New file | 2 GiB; 7.64, 7.57, 7.65 | 2 GiB; 8.83, 8.82, 9.87 |
| Overwrite 1 byte | 64 KiB; 7.69, 2.19, 1.66 | 111 to 117 KiB; 4.51, 4.49, 4.69 |
| Insert 1 byte in the middle | 1 GiB; 4.70, 4.21, 4.81 | 111 to 117 KiB; 5.30, 4.92, 4.82 |

Fixed blocks are hashed on all cores; content-defined ones on one, which adds about 2 s. On loopback fixed blocks win or tie in every median, so they stay the default.
On a 100 Mbit/s link the insert would take about 86 s with fixed blocks (calculated). Set `block.chunker=content-defined` where inserts into large files cross slow links.

## T10: a million files of 100 bytes, on tmpfs

| Version | Peak resident memory |
|---|---|
| One database batch per scan | 488 MiB on the uploader, before a fifth of the files were sent; stopped there |
| A batch every 8,192 nodes | 410 MiB on both devices |
| The same at c93bc50, on an 8-core VM | 409 and 408 MiB, in 173 s. A third device's first sync: 421 MiB, 142 s. Its restart: 441 MiB, 7.3 s |

The live heap is about 260 bytes per file: 96 for the entry, 80 for the node, and the name and indexes. A soft memory limit of 384 MiB, or 1.3 times the live heap,
keeps the collector from doubling it. Not measured: deleting a million files at once, which a receiving device records in one batch,
and files of hundreds of GiB, whose block lists (36 bytes per block) are in memory during their transfer.

## A small save in one request

A save uploaded its blocks and then committed. A job with one file of at most 64 KiB now leaves the blocks to the commit.
`benchmark-sync tessera small` on an idle 8-core VM, three alternating runs, including the settle delay of 100 ms:

| Version | p50, ms | p99, ms |
|---|---|---|
| Two requests | 116, 120, 113 | 145, 149, 144 |
| One request | 111, 112, 114 | 133, 125, 127 |

Only the first attempt carries the blocks. Storing them with the pending commit would add them to its fsync, and unavailable storage
would then block the engine, downloads included. A later attempt gets the recorded result or `missing_blocks`, and uploads separately.
Larger files still ask for the missing blocks first.

That refusal is not recorded, so a first attempt that was still in flight could be applied after it. The simulation showed two results: a conflict copy
of the device's own next edit, and a deleted file that was created again. Options:

| Option | Decision |
|---|---|
| Store the blocks with the pending commit | Rejected, as above |
| Treat any revision by this device as the new base | Rejected: two directories can share a device token, and the deleted file still returns |
| Record `missing_blocks` on the server | Rejected: the API promises that the same key works after the upload |
| Send an operation that is always refused, under the same key | Chosen. Its refusal is recorded, or the key is in use and the first result is read. No format change; one more request, after a failure only |
