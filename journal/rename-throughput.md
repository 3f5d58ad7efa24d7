# Commit batching and rename throughput

## Problem

The goal is four times etcd's compare-and-swap rate, through the public API. **It is not reached.** All figures are single 10 s runs on a shared 32-core
machine that also ran the load generator; "other load" is the unrelated CPU use that the benchmark reported. No run in the tables had a violation.

`tessera-bench run workloads/rename.json --plaintext --metadata-nodes 3 --rate-scale X --read-back-fraction 0.01`

The first version, with five voters and TLS, collapsed at 30,000 offered renames/s beside 11.5 cores of other load: 7,200/s were acknowledged, and 33,285 deliveries were later than 5 s.
[namespace-apply-cost.md](namespace-apply-cost.md) covers the state machine's part of the improvement since. On an 8-core VM, 15,000/s also overloaded a later version (8,600/s, 45 late deliveries).

## When to fill a Raft entry

The first design proposed as soon as fewer than two entries were in flight. Once proposals left in rounds every 5 ms, 40% of the entries held one command: the first arrival
took the free entry, and the others waited for a completion. An entry took 10 ms, but a save spent 31 ms in the gateway. Since 47591bb an entry is filled when its round starts; its parent commit has the first design.

| Entry filled | Offered/s | Acknowledged/s | p50 / p99 ms | Server CPU ms per rename | Other load, cores |
|---|--:|--:|--:|--:|--:|
| On arrival | 30,030 | 29,009 | 28 / 2,310 | 0.42 | 7.2 |
| | 30,030 | 31,782 | 367 / 5,243 | 0.42 | 8.1 |
| | 30,030 | 30,042 | 22 / 221 | 0.45 | 6.2 |
| | 30,030 | 22,743 | 307 / 5,898 | 0.45 | 12.3 |
| At the round | 30,030 | 29,844 | 13 / 156 | 0.50 | 1.7 |
| | 30,030 | 29,507 | 11 / 244 | 0.51 | 1.5 |
| | 30,030 | 30,023 | 13 / 114 | 0.52 | 1.1 |

The runs alternated, but the first design had more other load every time, so the table does not establish the size of the gain, nor whether the extra 15% of CPU time
comes from the design or from a less saturated machine. The second design is kept because it removes a round of waiting, and `metadata.batch_interval` can trade that back for CPU time.

Batching requests in the gateway was not built. The RPC layer already coalesces writes, and its system calls for all traffic were 6% of the gateway's CPU time at 15,000/s.

## Against etcd

| System | Acknowledged/s | p50 / p99 ms | Server CPU ms each | Other load, cores |
|---|--:|--:|--:|--:|
| etcd 3.4.16, three runs of `scripts/peers/run-etcd -writers 1000 -duration 8s` | 12,623, 12,857, 12,393 | 70 / 228, 77 / 133, 71 / 235 | 0.78, 0.83, 0.87 | not measured |
| Tessera, 30,000/s offered (median of the three above) | 29,844 | 13 / 156 | 0.51 | 1.5 |
| Tessera, 40,000/s offered | 39,145 | 198 / 3,195 | 0.40 | 5.8 |
| The same with `GOGC=300` and `metadata.batch_interval=10ms` (twice the metadata memory) | 40,218 | 18 / 222 | 0.38 | 2.5 |
| Tessera with five voters and TLS, 24,000/s offered | 24,047 | 10 / 71 | 0.76 | 0 |

Within the latency objective that is 2.4 times etcd with default settings, and 3.2 times in one tuned run. At 40,000/s a rename costs 0.18 ms in the gateways (which also deliver it to
the writer's watch stream), 0.20 ms in the three replicas and 0.14 ms in the load generator, so 60,000/s would need all 32 cores.
