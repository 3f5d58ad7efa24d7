# 0.2.0 against the release and the baseline on one machine

These are all runs of d802ee5, in order, alternating with 596f63c (series A) or c141a7b (series B). Each series had its own idle 32-core VM.
In the first pair of each series the host withheld 0.4 to 1.5 cores, and later at most 0.25. Latencies and CPU time per save are in ms.

```sh
run_variant() {
  jq ".warmup_s=2 | $2" "workloads/$1.json" >workloads/variant.json
  scripts/benchmark-workload variant --read-back-fraction 0.01 "${@:3}"
}
run_variant peak '.faults[0].at_s=2' --duration 10s    # series B: no fault, 5 s, and last
run_variant peak '.faults=[]' --scale 0.3 --duration 5s
run_variant reconnect '.groups[].reconnects[].at_s=1' --duration 10s
run_variant peak '.faults[0].at_s=1' --rate-scale 2 --duration 8s
run_variant peak '.faults=[] | .groups[].bursts=[{at_s:1,duration_s:4,rate_multiplier:4}]' --duration 13s
```

| Work | Figure | d802ee5, A | 596f63c | d802ee5, B | c141a7b |
|---|---|---|---|---|---|
| 9,000/s | CPU | 1.59, 1.54, 1.53 | 1.89, 1.72, 1.79 | 1.67, 1.53, 1.55 | timeout, 3.17, 2.54 |
| | p50 | 40, 35, 35 | 72, 23, 24 | 41, 35, 35 | timeout, 573, 311 |
| | p99 | 73, 61, 61 | 565, 47, 47 | 95, 55, 60 | timeout, 21496, 11141 |
| 2,700/s | CPU | 3.67, 3.59, 3.41 | 2.46, 2.01, 2.05 | 3.95, 3.84, 3.65 | 6.50, 6.54, 6.44 |
| | p50 | 7, 6, 6 | 20, 18, 18 | 7.7, 6.7, 6.5 | 14.5, 9.7, 8.7 |
| | p99 | 15, 14, 13 | 37, 35, 35 | 16, 14, 13 | 709, 56, 121 |
| 18,000/s | CPU | 1.07, 1.05, 1.01 | 1.22, 1.12, 1.09 | | |
| | p99 | 369, 664, 146 | 3916, 446, 200 | | |
| Reconnection | Slowest delivery | 3323, 2817, 2983 | 7818, 3451, 3641 | | |
| | Other devices' p99 | 2638, 2195, 2097 | 7307, 2802, 3899 | | |
| Burst | Slowest delivery | timeouts | timeout, 2678, 2203 | 1587, 1599, 1567 | |
| | Saves/s during it | | 21200, 19900 | 18700, 20300, 22400 | |
| | p99 in the sixth second after it | | 2867, 2982 | 2867, 4325, 77 | |
| | Failed requests | | 495, 203 | 421, 838, 0 | |

The timeouts of series A were my error: 165 s was too short for five workloads. So the bursts of the two versions did not alternate.
The baseline had 130 s for two workloads, and broke the delivery bound in both runs at 9,000/s that finished.

At 18,000/s, every run of d802ee5 had a p99 under 210 ms in each of its first five seconds. The two misses began about when the killed node went `out`. I did not separate repair from the disk's limit.
The release reported no repair time in these short runs, so its figures may include less repair.

## Figures to keep

These alternated on the development machine, which also ran other work.

| Work | d802ee5 | 596f63c |
|---|---|---|
| `hot-folder`: visible p99; CPU | 245, 221, 227; 2.36, 2.44, 2.33 | 222, 218, 219; 2.02, 1.98, 2.03 |
| `rename`: save p99; CPU | 143, 134, 134; 0.25, 0.25, 0.24 | 2884, 86, 99; 0.22, 0.24, 0.25 |
| `repair-count`: seconds | 7.7, 11.2, 11.9 | 7.5, 6.5, 7.5 |
| The same: p99 before; during | 45, 21, 33; 49, 45, 41 | 42, 36, 37; 47, 47, 54 |

**fdb3b73 did not remove the regression of repair.** The adaptive rate is the limit: with `repair.min_rate=128MiB`, repair took 7.3, 6.9 and 7.2 s, and the default took 9.0 and 8.5 s between those runs.
My unconfirmed reading: the controller's target is a multiple of the write latency before the repair, which is lower now that quiet nodes do not batch. The controller is unchanged.

One traced run of 386a7b5 does not support that reading. It took 7.6 s at a load average of 20 to 30, with a p99 of 21 ms before and 32 ms during the repair.
The write latency averaged 2 to 7 ms against baselines of 4 to 6 ms. Most nodes were limited by the rate only in the first 2 s, when the queueing delay reached 15 ms.
After that the rate was far above the throughput, which matched `repair.max_block_rate`. No slow run was traced, so their cause is still unknown.

## The tail at 18,000 saves/s

386a7b5 with a trace of the controller, on the shared development machine, for 12 s. The variants alternated. No run had an error or a violation.

| Variant | Save p99 | Cores used by other work | Repair, s |
|---|---|---|---|
| Storage node killed at 1 s | 158, 121, 172 | 0, 0, 0.7 | 6.1, 3.7, 7.3 |
| No fault | 178, 102, 7176 | 0.5, 0, 3.7 | |
| Killed at 1 s, `--dir /dev/shm` | 112, 145, 169 | 0, 0, 3.6 | 3.6, 4.1, 6.4 |

The kill did not reproduce the misses: its worst second had a p99 of 207 ms. The load covered only about the first 2 s of each repair.
The one miss had no fault. The next run, on tmpfs beside as much other work, met the SLO, which suggests the shared disk. Disk latency was not recorded.
