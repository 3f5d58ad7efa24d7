# The mount's speed beside its peers

## Problem

Sequential reads (660 MB/s), frames (156 per s) and the 2 GiB write missed their targets, and editors' other work had never been timed.
Figures are from `go test ./test/mount -run Performance -measure`, on an 8-core VM that also runs the cluster and the proxy, unless they say 32 cores.
Most steps have one or two runs, and the VMs varied by 20%.

## Changes

| Change | Before | After |
|---|---|---|
| Read-only handles of large files bypass the kernel's cache. It held a second copy, and split every read into 128 KiB | 179 frames/s; 654 MB/s | 297 to 313 frames/s; 649 to 752 MB/s |
| Strides are followed in both directions | 32 frames/s at 8x | 84 to 95 |
| Ranges are stored as 64 KiB pieces in the disk cache, so a directory's edges can be prefetched in any order | 18 small and 9 large clips/s | 21 and 99 |
| 96 previews for each open instead of 32, and 8 s instead of 5: the ramp had filled the whole run | 21 small clips/s | 325 |
| A block's pages are written back at once and freed after its first read. First touches of page cache were 42% of the mount's CPU | 9.6 s of CPU for 2 GiB | 7.7 s; the rate rose from 690 to 740 MB/s |
| A stream's next block is loaded and checked while the reader consumes the current one (32 loaded cores) | 1.39 ms per MiB in steady state | 1.12 ms |
| Early uploads continue after the close, ten batches at a time | 10.6 to 11.6 s for 2 GiB | 8.4 to 8.8 s |
| A bulk copy is not copied into the block cache | 217 MB/s and 14 s of CPU for a card | 248 MB/s and 8.6 s |
| Pushed blocks | 116 ms to deliver a save | 74 ms |
| After a seek, only as much is prefetched as followed the last seek | 21 frames/s when scrubbing, 4.8 s of CPU | 15 frames/s, 1.4 s |
| That frame is fetched as ranges, not blocks | 13.5 frames/s | 15.2 |

Scrubbing became slower on purpose. The old 32 MiB window after each seek soon held much of a 2 GiB file, which helps only on a link without a rate limit.
rclone wins that row in the same way, with 4.2 GiB of memory.

## Wrong guesses, and what was not built

- The draft's write to disk was thought to limit the 2 GiB write. With the cache directory in memory it took as long (6.0 and 6.1 s on 32 cores).
  The limit was the upload after the close, with 48 MiB in flight. So skipping the draft's fsync, which would have cost safety, was not built.
- Direct writes were not built: a concurrent cached reader could keep a stale page. The kernel's copy of uploaded ranges is invalidated instead.
- rclone first seemed to write 2 GiB in 6.4 s. With `--vfs-write-back 0s` it uploads during the asynchronous release and its queue stays empty, so the measurement had not waited. It takes 17.5 s.

## What remains

On eight cores a bulk read leaves 11% idle. The gateway takes 30%, storage 14%, the proxy and reader 9% and the mount 34%.
Each byte is hashed twice (15%) and passes TLS twice (16%), and the peers run without TLS. That loses the row of four streams. Renders and cards also write three copies to the same disk.
