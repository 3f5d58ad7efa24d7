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
