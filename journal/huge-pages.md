# Huge pages

## Problem

The profiles of `peak` are flat, and [earlier work](save-cpu.md) had found nothing large to remove. A system-wide `perf` profile at 18,000 saves/s showed why some trivial functions were in it.
`xorNonceAEAD.Overhead`, which follows one pointer, was 0.4% of the gateways, or about 0.5 µs for each write to a device. That is several times the latency of memory.
A gateway touches each of its 7,500 connections about once a second, so nearly every access misses the TLB, and a virtual machine walks two sets of page tables.

A random pointer chase over 512 MiB confirmed it, on a loaded virtual machine, alternately:

| | Small pages | `MADV_HUGEPAGE` |
|---|---|---|
| CPU ns per load | 423; 428 | 236; 253 |
| CPU ms to touch the memory for the first time | 152; 138 | **1,173**; 177 |

## Why three earlier attempts showed no gain

[save-cpu.md](save-cpu.md), [metadata-cpu.md](metadata-cpu.md) and [gateway-connections.md](gateway-connections.md) each tried huge pages, and dropped them.
My reading is the second row. A huge page that the host has not yet backed costs 4.6 ms, the thread that faults waits for it, and a short run spends much of its time growing its heaps. I did not repeat those attempts.

## Options

| Option | Verdict |
|---|---|
| Tell operators to set the mode `always` | It is no default of ours, and Ubuntu and these machines use `madvise` |
| `MADV_HUGEPAGE` on the heap | Not built. The runtime maps each extension of its heap anew, which has no advice, and a fault in an advised range may wait for compaction |
| **`MADV_COLLAPSE` from a background goroutine** | Built. No request waits for the allocation, and it also covers Pebble's cache and the program's code |

A node makes a pass at most once a second, after 32 MiB of allocation. It collapses only ranges of which 15/16 are resident, so it adds at most a fifteenth to the anonymous memory and leaves what the runtime has released.
After each collapse it pauses for three times as long.

The load processes collapse their heaps once, before the load. In the first version they used the background pass, which was still working through 10 GB during the measurement, and they gained nothing.

## Gain

Only this change, in its first version (no program code), on 32 cores with a disk. Server CPU in ms per save (gateway, metadata, storage):

| `peak --duration 12s` | Before | After |
|---|---|---|
| 9,000 saves/s, one pair | 1.77 (1.05, 0.46, 0.26); p99 63 ms | 1.64 (0.99, 0.40, 0.25); p99 56 ms |
| 18,000 offered, the quiet pair of two | 1.33 (0.78, 0.34, 0.22) | 1.19 (0.66, 0.33, 0.21) |

The second row overstates the gain, because the disk throttled for longer in the earlier run. [Three later pairs](twice-the-peak.md#results) with all changes show 4 to 5% at 9,000 saves/s, so the first row is probably high too.
The share of the program's code was not measured.

**Cost.** While heaps grow, clearing new huge pages is 2 to 3% of a node's CPU time, which the figures include. The load processes take up to 3 s longer to set up.
