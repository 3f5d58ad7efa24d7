# What the correctness fixes cost

596f63c and b25f133 ran alternately, three times each, on an otherwise idle VM with 32 cores that also ran the devices. Each used its own load generator, and the newer one batches downloads.

```sh
tessera-bench run workloads/NAME.json --set=repair.out_delay=5s --read-back-fraction 0.02
```

**The host withheld much CPU time, and less in each later run:** on average 17, 7 and 3 cores for 596f63c, and 9, 5 and 4 for b25f133. Latencies follow that more than the version, so they show no difference either way. b25f133 also holds the unreleased speed work, and lacks later fixes.

| Workload | Figure | 596f63c | b25f133 |
|---|---|---|---|
| `peak` | Server CPU per save, ms | no report; 1.68; 1.74 | 1.74; 1.64; 1.65 |
| | Save p99, ms | no report; 8,290; 537 | 10,093; 1,221; 762 |
| | Failed saves | no report; 1,484; 0 | 42,253; 0; 0 |
| | Slowest delivery, s | no report; 4.8; 1.2 | 1.7; 1.2; 1.1 |
| `hot-folder` | Server CPU per save, ms | 2.78; 2.37; 2.22 | 2.85; 2.78; 2.81 |
| | Save p99, ms | 1,073; 114; 39 | 80; 68; 67 |
| | Slowest delivery, s | 1.6; 0.4; 0.3 | 0.4; 0.3; 0.3 |
| `reconnect` | Late deliveries | 268,113; 150,738; 3,145 | 22,769; 60; 9,775 |
| | Slowest delivery, s | 55.4; 40.0; 7.0 | 13.3; 5.4; 8.6 |
| | Failed saves | 216,504; 160,246; 19,356 | 130,826; 24,254; 30,961 |

The first `peak` run of 596f63c was ended after 200 s; its devices had taken 155 s to connect.

In the quietest pair of runs, `hot-folder` costs 27% more CPU per save. Both versions miss the 5 s bound in every `reconnect` run, so W3 stays open. No run broke another guarantee.
