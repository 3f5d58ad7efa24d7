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
| 4 MiB writes with `sync_file_range` | 0.60, 4.95, 4.70 | Expected to win; erratic; see "Large blocks" below |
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

The cancellation is not recorded either if a metadata disk is full or the user has just lost the editor role. The commit is then dropped as before,
because keeping it would block downloads. A conflict copy then needs that condition to end while the first attempt is still in flight.

## The 2 GiB file again (dd6909c to fa16dcb)

28 cores and a disk shared with other tests, so only alternating runs are comparable. Times are seconds.

| Phase | Work | Floor at 1.7 GiB/s | Before, best run | After, best run |
|---|---|--:|--:|--:|
| Settle, hash and upload | About 0.4 s, then 6 GiB of writes | 3.9 | 5.4 | 5.3 |
| Download | 2 GiB of writes | 1.2 | 3.8 | 1.7 |

The floor is 5.1 s, and half of Syncthing's 11.4 s (two runs) is 5.7 s. The target thus needs 90% of the disk's best rate throughout, and is still missed.
Ten nodes that each append and fsync reach 1.2 GiB/s; fio reaches 1.1 to 1.3 with eight such files. The CPU profile is flat: AES-GCM 14%, SHA-256 10%, copies 9%.

### Direct writes had made it slower

`/proc/PID/io` showed that the storage nodes read 3.6 GiB from disk during the download. [Direct writes](block-path-cpu.md) leave nothing cached, and the kernel's
readahead also fetches the neighbouring blocks, which other replicas serve.

| Variant | Total | Download | Decision |
|---|---|---|---|
| Before | 10.42, 9.19, 11.75 | 4.45, 3.75, 4.77 | |
| Bulk writes use the page cache | 8.98, 8.87, 11.33 | 3.21, 3.05, 4.53 | kept |
| plus `storage.write_cache_size` of 1 GiB, from 256 MiB | 7.61, 6.95, 10.18 | 2.01, 1.70, 3.11 | kept; the two sizes were equal in one earlier run of `peak` |
| plus 30 upload requests in flight, from 12 | 7.55, 7.10, 9.71 | 2.41, 2.08, 3.45 | Rejected: no clear gain for 72 MiB more per upload |

For a file that is not cached, timed with `sync --once` after evicting the segments:

| Variant | Time | GiB read | Decision |
|---|---|---|---|
| Unchanged | 5.36, 6.06, 5.36 | 3.7 to 4.0 | |
| `readahead(2)` of exactly the record, which prevents the kernel's own | 5.00, 4.77, 4.85 | 2.5 to 2.6 | Not kept: no gain with 4 MiB blocks, and not measured for repair or rotating disks. The remaining excess is probably hedged reads |
| 16 download requests, from 8 | 5.09, 5.80, 5.38 | 4.3 to 4.6 | Rejected |

### Large blocks

`tessera up` uses 64 KiB blocks, so the benchmark never ran the production size of 4 MiB. There the download ran at 250 MiB/s. A batch had one block and
therefore skipped `sync_file_range`. `perf` showed 12% of all CPU time clearing new pages and 9% spinning on the file's lock. The likely cause is that a large write
takes huge pages, which this VM must first fault in from its host.

| `sync --once` with 4 MiB blocks, not cached | Time |
|---|---|
| Before | 10.28, 9.48, 10.24 |
| Writeback after each block | 4.42, 5.05, 4.11 |
| plus writes of 64 KiB | 3.42, 3.85, 3.49 |

The order was fixed, so later variants may have reused the pages that the first had faulted in. Directory to directory, with 90 to 200 runnable threads on the
machine, all changes together gave 9.47, 11.59 and 15.68 against 19.38, 18.24 and 16.31. In the last run the clients again used 21 s of CPU instead of 10, so the slow case can still occur.

## The slow case is not a regression (d82d127)

One run of the 2 GiB file took 11 s and 47 s of client CPU. Alternating runs at a load average of 15 to 25 showed the same in the release:

| Version | Total, s | Upload, s | Client CPU, s |
|---|---|---|---|
| 596f63c | 12.51, 10.34, 10.61 | 5.98, 4.56, 4.50 | 46, 41, 33 |
| d82d127 | 11.71, 10.05, 6.23 | 4.87, 4.50, 4.47 | 31, 31, 15 |

In a run of 8 s, `perf` put 16% of the receiver's CPU in the kernel's preparation of new cache pages, and 52% in waiting for the file's lock, which is held meanwhile.
The slow case had gone when the remedies were tried, at a load average of 2 to 5. Only their cost in the fast case is therefore known, and none was kept.

| Variant | Total, s | Download, s |
|---|---|---|
| Unchanged | 4.66, 4.97, 4.84 | 0.96, 1.08, 1.00 |
| A mutex for each file, so that writers sleep instead of spinning | 5.23, 5.94, 5.66 | 1.58, 1.86, 1.78 |
| The mutex, and `FADV_DONTNEED` 128 MiB behind the writes, to reuse pages | 5.09, 6.00, 5.85 | 1.61, 1.88, 1.84 |
| The mutex, and `FADV_WILLNEED` before it, to allocate pages in parallel | 5.99, 6.43, 5.97 | 2.23, 2.29, 2.11 |

8 GiB in 4.84 s is 1.77 GB/s. `dd` with direct writes had reached 1.7 GB/s on this disk in an earlier run.
