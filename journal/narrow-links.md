# Small saves beside media on a narrow link

## Problem

`narrow-gateway-links.json` gives three gateways links of 25 MB/s and 50 ms to the storage nodes. It offers 23 MB/s of media and 400 small saves a second, and kills one gateway for 5 s.
The small saves' p99 was 995 ms, and 12 large saves timed out. With links of 10 MB/s, 10,710 of 20,000 small saves failed.

The slow saves waited for the link, for three reasons.

1. **The restarted gateway never got devices again.** The other two had 3,697 and 3,874 channels at the end. Rebalancing skipped a peer whose latency to the backends exceeded 75 ms, and here every gateway has 100 ms.
2. **A small save could send 3 MiB.** Blocks of up to 64 KiB went to all three nodes in parallel, whatever the size of the save. With `block.size` at 64 KiB that tripled every small save, and the others queued behind it on the same connections.
3. **Bulk writes kept a second of data in the link's queue.** The link window shrinks only above that delay, because a write's latency includes the disks' queues, which must stay full.

## Options for the third

| Option | Result |
|---|---|
| A lower delay for the link window | It cannot tell the link from the disks, and would idle them. Not built |
| Strict priority in the sender | The queue is in the network, which the sender does not see. Not built |
| A paced rate that follows the latency of small writes | A rate above the link's builds a backlog before small writes show it, and slow disks look the same. Not built |
| A window that follows a probe **behind** each group | Built. The probe includes the group's own transmission, so on a first-in-first-out link the window stays near its minimum: 71 to 82% of a simulated link with 100 ms |
| **A window that follows a probe ahead of each group** | Chosen. It sees only the queue: over 90% of that link |

The probe is the one that every node already answers, so no protocol changes. The window applies only within 1 s of a small save, so a cluster that only moves media has no such limit.
A probe ahead of a group sees nothing of a single upload that is one group. Groups are therefore an eighth of the window while it applies.

Two wrong guesses, both from the simulation in `yield_window_test.go`:

- Halving the window at most once in each round was too slow: the second upload still queued for a second. A round now takes off up to nine tenths.
- The round trip of an idle link was first taken from every probe with nothing in flight. A concurrent upload could pass that probe, and a second of queue then counted as idle. It now rises only at the minimum window.

## Results

All on a VM with 32 cores and the data in memory, several clusters at once. Its host withheld up to a quarter of the CPU time.

| Small saves' p99 in ms, each change added; single runs | |
|---|--:|
| Before | 995 |
| Rebalancing compares a peer's latency with the gateway's own | 537 |
| A save above 64 KiB takes the chain | 254 |
| The yield window, with the probe behind | 253 |
| The same without the media | 175 |

| Three runs, old and new side by side | d2f6c9bc | All changes |
|---|---|---|
| Small saves' p99, ms | 3,588, 553, 750 | 236, 191, 204 |
| Large saves' p50, ms | 881, 815, 930 | 631, 623, 606 |
| Large saves' p99, s | 8.7, 2.8, 4.8 | 5.5, 1.9, 5.0 |
| `render-storm`: small saves' p50, ms | 79, 72, 76 | 76, 79, 80 |
| Their p99, ms | 217, 143, 150 | 210, 141, 162 |
| The renders' p99, s | 30.7, 27.7, 26.1 | 31.9, 26.0, 24.4 |

The yield window gains nothing on that link with 64 KiB blocks. It matters once the media exceeds the links. Single runs, as the small saves' p99 in ms and their failures:

| Workload | Before | The first two changes | With the yield window |
|---|---|---|---|
| Blocks of 4 MiB | | 303; 0 | 274; 0 |
| Links of 10 MB/s | Timeout; 10,710 | Timeout; 6,854 | 774; 0 |
| Links of 12.5 MB/s, disks of 20 MB/s with an fsync of 12 ms | Timeout; 8,141 | Timeout; 1,258 | 1,303; 0 |

The last column of the last two rows was 590 and 446 ms in an earlier run on a quieter host, with the probe behind.
Large saves pay in the last row: 149 of about 330 timed out, against 68 without the window, and 254 before. Those links carry 30 to 38 MB/s, and a third less while a gateway is down or empty, for about 30 MB/s of demand.

### Media on a fast link

`scripts/measure-media --large-mib 1024` on eight cores of an idle machine, alternately:

| Upload | 93e4036c | All changes |
|---|---|---|
| CLI, 8 MiB, ms | 88, 94, 97 | 100, 92, 89 |
| CLI, 1 GiB, s | 3.98, 2.67, 2.48 | 2.58, 2.40, 2.56 |
| HTTP, 8 MiB, ms | 48, 51, 50 | **59, 56, 55** |
| HTTP, 1 GiB, s | 1.60, 1.75, 1.75 | 1.79, 1.62, 1.73 |
| Eight clients, s | 3.07, 3.05, 2.88 | 3.16, 3.08, 2.97 |

The median of the 8 MiB upload over HTTP is 12% worse, and the cause was not found. It follows small saves, so the window applies. Seven alternating runs on the VM gave 65 ms for both, within 51 to 83 ms.

The window first applied for 10 s after a small save, and every figure of the previous section is from that version. On a machine with a load average of 80, one upload of 512 MiB then took 13 s against 4 s.
A probe also waits for a processor, so starved nodes may look like a full link. The time is now 1 s, which changes nothing while small saves keep arriving.

## What remains

- On the narrower links small saves succeed but miss the SLO. Saves of up to 1 MiB share one queue, in which 1 MiB takes 100 ms at 10 MB/s.
- Reads have no such window. The benchmark caps each storage node's traffic to the gateways, not a gateway's total, so it would not show the need.
- The emulated link has no packet loss or slow start. A real congested link is untested.
