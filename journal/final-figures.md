# 94647ade against 0.2.0 on one machine

The [performance page](../docs/operators/performance.md) has the method and the medians, and docs/measurements has each run of `peak` on disk. This entry has what remains unexplained.

## 18,000 saves/s

| Data on | Commit | Acknowledged per second | Save p99, ms | Failed requests |
|---|---|---|---|---|
| Disk, alternating | 94647ade | 12,782; 13,021; 14,461 | 10,027; 10,027; 7,537 | 27,575; 2,558; 0 |
| | 247be6d | 9,965; 17,096; 17,504 | 10,093; 2,638; 219 | 91,244; 0; 0 |
| Disk, another VM | 94647ade | 13,530 | 8,520 | 119 |
| | 247be6d | 13,832 | 8,520 | 649 |
| tmpfs, a third VM | 94647ade | 14,782; 17,480; 17,465 | 10,027; 253; 238 | 4,665; 0; 0 |
| | 247be6d | 17,404 | 213 | 0 |

My first reading was a regression: in its two quieter runs, 94647ade fell from 17,000 to 9,000 saves/s after four seconds, and 247be6d did not.
On the second VM, samples of /proc/diskstats showed the disk falling from 650 to 400 MiB/s, with writes of 10 to 28 ms, under both commits. They wrote 16,987 and 16,374 MiB, set-up included.

That does not clear 94647ade. Its first run on tmpfs was behind from the first measured second, although the host withheld almost nothing.
It was that VM's first large use of memory, and storage nodes used twice their usual CPU time, which suggests the cost of first page faults. That is not confirmed, and 247be6d had no such first run.
In the other runs on tmpfs, 94647ade used 1.16 ms of CPU time per save against 1.12. **A regression near saturation is neither shown nor excluded.**

## Other results

- At 9,000 saves/s, groups, quotas and the ledger of uncommitted bytes cost about 3%: 1.74, 1.71 and 1.71 ms per save, against 1.71, 1.64 and 1.66 for eda55bef on another VM.
- Suspending rebalancing during a mass reconnection shows no gain. The control group's p99 was 1,475, 516 and 2,802 ms, against 893, 2,146 and 1,270 for 247be6d.
- The run of `site-loss` had its longest delays while a site was cut off. It was not repeated or profiled, and the report's late deliveries were not attributed to a fault. T126 describes the symptom, but that CPU time was the cause is not confirmed.
