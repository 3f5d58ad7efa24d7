# Transfers on slow links

## Problem

With 4 MiB blocks, two files of 32 MiB never arrived over 10 Mbit/s: 284 MiB were received in 240 s and none was kept. The tests had used 64 KiB blocks.
Three causes added up:

1. The gateway counted progress once per block, and ended a response after 30 s without any.
2. The client ran 8 requests per file. Sixteen blocks shared the link, so each needed 54 s.
3. Work was lost at every interruption: uploads were staged every 64 MiB, a temporary file was named after its revision, and a finished transfer was dropped if a newer save existed.

## Progress

| Option | Result |
|---|---|
| A longer timeout | Moves the limit, and holds buffers longer for stalled clients. Not built |
| Count each write of 64 KiB | Needed for HTTP/2, and kept. It is not enough alone: a write to a full socket returns only when a third of a buffer of up to 4 MiB has drained |
| `TCP_NOTSENT_LOWAT` | Would shrink that step, but changes the wake-ups of fast transfers too. Not built |
| Ask the kernel for acknowledged bytes once a request looks idle | Kept, in the gateway and the SDK. It is exact, and a fast request never makes the call. Linux only |

## Concurrency

`internal/base/flow` admits three seconds of data at the rate that the last request saw, and at least two requests. It sits in the SDK's retry loop, so `put`, `get`,
sync and any other user of one client share it, and a request that waits to retry holds no slot.
One request would finish blocks soonest, but a single stalled block would stop every other transfer. A count that halves on slow requests was rejected, because requests range from 256 KiB to 20 MiB.
Waiting requests are ordered by arrival time plus one second for each MiB of their transfer, which is least work first with ageing.

Single runs on a loaded machine, through a TCP proxy with one shared rate, or with the client's own limit. The proxy adds no delay or loss, so a real congested link is untested.

| Work | Time | At the link's rate | Bytes on the link over payload |
|---|--:|--:|--:|
| Sync, 2 × 32 MiB down, 10 Mbit/s | 53.9 s | 53.7 s | 0.2% |
| `get`, 16 MiB, 1 Mbit/s | 134.5 s | 134.2 s | 0.2% |
| `put`, 16 MiB, 1 Mbit/s | 134.6 s | 134.2 s | 0.2% |
| Sync, 16 MiB up, `--upload-limit 125KB` | 135.0 s | 134.2 s | 0.3% |

The cost on a fast link was not measured outside the simulation in `window_test.go`. A partly received block is still lost with its connection.

## Saves that outpace the link

A finished transfer is now committed or installed although a newer version exists, provided that its base has not changed. Packages and files that belong together
still need all members at their newest version, because a mix of two saves may be invalid. [package-transfers.md](package-transfers.md) later removed that limit.

An upload reads through one descriptor, so it survives a save by rename. It checks size and mtime, not ctime, which the rename changes; the server checks each block's hash anyway.
A save in place destroys the bytes. A reflink would keep them, but ext4 has none. After one such interruption, the next attempt therefore uploads a plain copy in the staging directory,
if that takes at most a quarter of the free space. Copying before every upload would double the disk traffic of the common case.

Downloads leave holes for zero chunks, so they preallocate each run of data instead of the whole file. `sync-performance.md` measured only the latter.
