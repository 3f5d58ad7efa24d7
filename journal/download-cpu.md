# CPU time of a download

## Problem

Eight clients took 3.5 s to get 3 GiB, and spent 2.9, 3.2 and 1.6 CPU seconds per GiB in the client, the gateway and the storage nodes. The floors are 2.0, 2.0 and 1.0.
Profiles of the gateway showed SHA-256 (25%), system calls (23%, one per TLS record of 16 KiB) and copies (14%).

## Each change

CPU seconds per GiB of "8 clients get" in `scripts/measure-media --large-mib 1024 concurrent`. Each row adds one change to the row before. Cells are the median (worst) of three runs
on a heavily loaded machine, which inflates all of them. The client's column shows the noise, since only the last row changes its work.

| Change | Client | Gateway | Storage |
|---|--:|--:|--:|
| Before | 3.37 (4.98) | 3.20 (3.90) | 1.87 (2.10) |
| The gateway recycles the buffers of its [cache](shared-fetches.md) | 3.45 (3.64) | 2.77 (2.97) | 1.83 (1.92) |
| TLS records are gathered into writes of 256 KiB, between nodes and over HTTP/1.1 | 3.72 (4.38) | 2.70 (2.92) | 1.74 (1.80) |
| A node sends a block from the buffer into which it read it | 3.39 (3.63) | 2.59 (2.81) | 1.52 (1.70) |
| The gateway verifies the [piece table](range-reads.md) in place of the SHA-256 that the SDK verifies | 3.42 (3.56) | 2.08 (2.12) | 1.63 (1.66) |
| Rejected: the SDK writes a block from its receive buffer | 3.47 (3.53) | 2.12 (2.23) | 1.65 (1.80) |

Gathering is within the noise here. With link downloads in the same runs, it took the gateway from 2.74 to 2.55 and the nodes from 1.52 to 1.38.

The rejected change should have saved a copy and half of the client's buffers. One `get` of 400 MiB took 1.0 CPU seconds with and without it, and its peak memory rose from 100 to 119 MB.
The commit "Write a downloaded block from the buffer that received it" has the code.

The gateway still hashes for readers that do not: browsers, `curl`, links and archives. Trusting the table there would save the same 0.6 s per GiB, but leave a whole file with no check stronger than a CRC.

## Together

3 GiB on eight cores of a dedicated VM, with the data in memory. Old (dfe619e0) and new alternated. The new build still had the rejected change.

| Run | CPU seconds that the host withheld | Get, s | Client, gateway, storage | Through links, s | Put, s |
|---|--:|--:|---|--:|--:|
| Old 1 | 114 | Timed out | | | |
| New 1 | 76 | 4.98 | 7.85, 2.46, 1.69 | Timed out | 10.23 |
| Old 2 | 14 | 3.93 | 3.58, 3.75, 1.91 | 3.20 | 7.54 |
| New 2 | 28 | 3.90 | 5.19, 2.40, 1.68 | 3.45 | 7.25 |
| **Old 3** | 0 | **2.75** | 2.54, 2.69, 1.26 | 2.18 | 4.86 |
| **New 3** | 0 | **2.04** | 2.35, 1.57, 1.10 | 2.33 | 5.09 |

One clean pair meets the target of 2.2 s, and needs repeating. The gateway's floor without its hash is about 1.4. Links show no gain in time, and puts none.

## Not done

HTTP/2 writes each frame of 16 KiB from another goroutine, so gathering does not reach it. In one loaded run a gateway spent 3.1 s per GiB with it, and 2.7 with HTTP/1.1.
Reads still make one system call per TLS record.
