# The baseline

The tag `baseline` is commit c141a7b, the first version that ran the main job end to end. Later versions are measured against it.

One `make test` at the tag passed 57 packages and failed two tests. Both are defects of the test code that were fixed later: a data race in the chaos
test's disk audit, and `TestDedupHitDoesNotCountCorruptCopies` overlooking a hedged copy.

## Figures

An otherwise idle 32-core AMD EPYC VM (family 25), default cluster, TLS, five voters. `baseline` and 4643ae5 ran alternately, three
times each, each with its own `tessera-bench`. **No run had a violation or an error**, and every revision was read back.
The runs are shorter than the workloads' defaults. Command: `scripts/benchmark-workload ARGUMENTS`.

| Arguments | Version | Acknowledged/s | Save p50 ms | Save p99 ms | Visible p99 ms | Server CPU ms per save |
|---|---|---|---|---|---|---|
| `peak --scale 0.3 --duration 12s` | baseline | 2,671, 2,676, 2,675 | 20, 9, 11 | 414, 56, 102 | 217, 199, 200 | 6.00, 6.49, 6.47 |
| | 4643ae5 | 2,667, 2,666, 2,667 | 11, 11, 12 | 22, 22, 29 | 200, 199, 200 | 4.50, 4.61, 4.71 |
| `block-write --duration 5s` | baseline | 6,279, 8,868, 9,273 | 979, 31, 46 | 3,588, 212, 173 | 109, 4, 5 | 2.90, 2.11, 1.95 |
| | 4643ae5 | 8,946, 8,042, 9,557 | 21, 27, 37 | 37, 3,228, 259 | 26, 26, 25 | 1.99, 2.12, 1.76 |
| `hot-folder --duration 8s` | baseline | 2,241, 2,241, 2,241 | 9, 7, 9 | 33, 25, 34 | 208, 208, 208 | 4.85, 4.87, 4.99 |
| | 4643ae5 | 2,239, 2,238, 2,240 | 10, 10, 11 | 24, 24, 27 | 206, 206, 205 | 3.62, 3.50, 3.68 |
| `render --duration 8s` | baseline | 562, 562, 562 | 7, 6, 8 | 65, 94, 118 | 10, 10, 10 | 13.2, 12.9, 14.1 |
| | 4643ae5 | 563, 563, 563 | 8, 9, 9 | 76, 101, 114 | 48, 48, 48 | 10.5, 11.2, 11.5 |

The VM waited for its host's CPUs for 175, 3 and 64 CPU seconds in the baseline's rounds, and 3, 2 and 61 in the others. That
explains the baseline's first round. It does not explain the p99 of 3,228 ms: `block-write` asks for 1,690 MiB/s, about all
that this disk has, so the disk is the likely cause. A rate above the offered 8,942/s is the warm-up's backlog draining.

Full-size `peak` does not run on the baseline. The reconnection storm is described in [sdk-transport.md](sdk-transport.md).

## What the comparison shows

- CPU per save fell by 29% on `peak`, 26% on `hot-folder` and 15% on `render`. The 6% on `block-write` is within the spread.
- Batching paid for that with 1 to 2 ms of save latency, and with 20 to 40 ms of visibility in quiet namespaces.
- CPU per save is not a constant. At low rates batches hold one request, so `render` costs six times as much as `block-write`.
  Compare versions only at the same rate.

## 35ab2f7 against the baseline

This section and the next two each used a fresh, otherwise idle VM with 32 AMD EPYC vCPUs (family 25, model 1). Cells list every run in order.
`vcpu_wait_s` is the CPU time that the VM waited for its host. Workloads ran with `--read-back-fraction 0.02`.

The versions alternated, each with its own `tessera-bench`. No run had a violation or an error. The baseline's first `peak` missed the SLO.

| Arguments | Figure | baseline | 35ab2f7 | Ratio of medians |
|---|---|---|---|--:|
| `peak --scale 0.3 --gateways 4 --duration 12s` | Acknowledged/s | 2,672, 2,676, 2,676 | 2,661, 2,662, 2,661 | 0.99 |
| | Save p50 ms | 11, 9, 9 | 18, 18, 19 | **2.0** |
| | Save p99 ms | 430, 88, 65 | 35, 35, 106 | 0.40, within the spread |
| | Visible p99 ms | 209, 204, 199 | 297, 297, 299 | **1.46** |
| | Server CPU ms per save | 6.61, 6.53, 6.51 | 2.36, 2.28, 2.38 | 0.36 |
| | Gateway peak RSS, KiB per device | 79.8, 79.0, 77.9 | 65.2, 64.6, 65.4 | 0.83 |
| `repair-bytes --storage-nodes 12 --gateways 4 --duration 27s` | `repair_s` | 5.4, 3.8, 2.6 | 8.1, 7.3, 8.1 | **2.1** |
| | Median per-second p99 before the fault, ms | 29, 24, 24 | 38, 37, 41 | **1.6** |
| | The same during repair | 48, 93, 47 | 81, 83, 84 | 1.7, within the spread |
| | Server CPU ms per save | 4.60, 4.55, 4.57 | 2.04, 1.88, 1.93 | 0.42 |
| `idle --storage-nodes 400 --duration 5s` | Cores of all servers | 0.95, 0.88, 0.82 | 0.48, 0.48, 0.46 | 0.55 |
| | RSS per storage node, MiB | 49.0, 48.6, 48.6 | 40.6, 40.7, 40.6 | 0.83 |
| | Time to ready, s | 3.18, 3.18, 2.98 | 1.92, 1.78, 2.00 | 0.60 |
| All three | `vcpu_wait_s` | 21.0, 11.6, 5.0 | 1.8, 0.8, 0.7 | |

Repair takes twice as long as on the baseline. It raises the p99 by a factor of 2.1, 2.2 and 2.0, which misses T5's limit of 1.5.

## Full-size peak at 35ab2f7

`peak` with 60,000 devices and 8 gateways for 40 s, at two rates in alternation. A storage node is killed after 10 s.

| Figure | 9,013 saves/s | 13,501 saves/s (`--rate-scale 1.5`) |
|---|---|---|
| Acknowledged/s | 8,884, 8,887, 8,886 | 11,916, 13,128, 13,087 |
| Save p50 ms | 36, 38, 28 | 182, 111, 60 |
| Save p99 ms | 183, 178, 72 | 10,027, 1,028, 590 |
| Save p99.9 ms | 446, 340, 98 | 10,486, 2,007, 840 |
| Visible p99 ms | 518, 524, 500 | 1,393, 926, 700 |
| Server CPU ms per save | 1.90, 1.88, 1.85 | 1.57, 1.42, 1.39 |
| Peak RSS of all gateways, MiB | 3,848, 3,862, 3,791 | 5,558, 5,648, 5,021 |
| The same in KiB per device | 65.7, 65.9, 64.7 | 94.9, 96.4, 85.7 |
| `repair_s` | 14.0, 14.9, 10.6 | 37.3, 27.8, 26.6 |
| Failed saves | 0, 0, 0 | **8,464**, 0, 0 |
| Violations | 0, 0, 0 | **226 of P7**, 0, 0 |
| SLO | Met in each | Missed in each |
| `vcpu_wait_s` | 48.1, 62.3, 1.4 | 90.9, 29.7, 1.8 |

At 13,501/s the first run was overloaded from second 26 until its end, and the second had 1,940 watch reconnections; the sampled ones followed a heartbeat timeout.
Save p99 of each second in ms, one line per run:

```text
9,013/s
57,104,78,118,122,79,64,69,59,224,159,360,272,82,113,350,74,210,303,112,174,117,108,120,643,301,191,241,111,106,139,176,98,102,65,60,56,96,76,63
62,126,157,202,202,96,82,326,125,80,139,87,163,356,94,73,127,257,233,209,233,173,106,95,188,126,127,102,98,162,94,253,87,381,56,72,138,86,125,100
44,48,55,57,56,48,55,47,52,46,51,70,57,53,51,53,59,57,89,86,98,94,81,83,96,76,60,64,64,54,61,61,57,64,51,52,49,51,65,46
13,501/s
532,844,362,287,561,440,221,537,348,340,206,245,455,397,281,274,246,344,498,979,1237,1020,938,811,565,778,2966,10093,10420,10093,10093,10093,10093,10486,10945,10027,9568,8585,7602,6357
252,197,222,174,208,426,289,356,377,573,594,750,537,369,418,729,541,498,692,489,451,383,471,586,807,664,668,512,827,1614,1794,1466,1073,758,430,442,358,1663,2998,1245
305,93,140,158,182,106,188,119,117,123,99,137,117,154,231,124,137,117,162,381,215,340,243,412,268,166,210,162,211,228,179,442,553,385,274,537,721,836,598,889
```

## Transfers of 10 GiB at 35ab2f7

`scripts/benchmark-transfers 10G`. Every download of the whole file matched its source. The first run took 331 s, so the others omitted the HTTP/2 steps.

| Step | Seconds |
|---|---|
| `tessera put`, 1 KiB | 0.059, 0.040, 0.035 |
| `tessera get`, 1 KiB | 0.053, 0.029, 0.028 |
| `tessera put` | 37.9, 39.1, 35.3 |
| `tessera get` | 47.8, 10.5, 9.7 |
| `tessera put` after a 4-byte edit | 2.51, 2.76, 2.88 |
| HTTP Range read of 1 MiB from the old revision | 0.035, 0.032, 0.029 |
| `tessera fsck` | 24.6, 16.4, 16.6 |
| `tessera gc run` | 3.62, 3.39, 3.48 |
| HTTP/1.1 PUT | 36.1, 41.8, 28.0 |
| HTTP/1.1 GET | 28.2, 17.8, 19.1 |
| HTTP/2 PUT | 34.8 |
| HTTP/2 GET | 25.8 |
| `vcpu_wait_s` | 13.1, 1.3, 2.1 |

The cause of the slow first `tessera get` was not investigated.
