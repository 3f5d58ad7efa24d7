# What the correctness fixes cost

596f63c and ade2a42 ran alternately, three times each, on an otherwise idle VM with 32 cores that also ran the devices. Each used its own load generator, and the newer one batches downloads.

```sh
tessera-bench run workloads/NAME.json --set=repair.out_delay=5s --read-back-fraction 0.02
```

| Workload | Figure | 596f63c | ade2a42 |
|---|---|---|---|
| `peak` | Server CPU per save, ms | 1.87; 1.80; 1.79 | 1.70; 1.67; 1.68 |
| | Save p50, ms | 47; 27; 27 | 42; 53; 40 |
| | Save p99, ms | 246; 74; 93 | 371; 250; 179 |
| | Slowest delivery, s | 0.9; 0.6; 0.7 | 0.8; 0.7; 0.7 |
| | Repair, s | 15.7; 3.4; 3.5 | 10.5; 26.3; 4.1 |
| `hot-folder` | Server CPU per save, ms | 1.88; 1.96; 1.96 | 2.59; 2.56; 2.56 |
| | Save p99, ms | 34; 36; 35 | 36; 35; 33 |
| | Download p99, ms | 238; 238; 239 | 410; 393; 379 |
| | Slowest delivery, s | 0.3; 0.3; 0.3 | 0.3; 0.3; 0.3 |
| Both | Time that the vCPUs waited for the host, s | 19; 12; 16 | 23; 23; 24 |

No request failed, and no run broke a guarantee. The median save p99 of `peak` rose from 93 to 250 ms, and one run missed the objective of 250 ms. `hot-folder` costs 31% more CPU per save.

ade2a42 also holds speed work, so these figures do not isolate the fixes. It lacks the last server fixes: H30, U32 and C101.

## An earlier comparison

596f63c and b25f133 ran in the same way. **The host withheld much CPU time, and less in each later run:** on average 17, 7 and 3 cores for 596f63c, and 9, 5 and 4 for b25f133. Latencies follow that more than the version, so they show no difference either way. b25f133 also holds the unreleased speed work, and lacks later fixes.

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

In the quietest pair of runs, `hot-folder` costs 27% more CPU per save. Both versions missed the 5 s bound in every `reconnect` run; [W3](bugs/W3-mass-reconnection-delays-deliveries.md) has later runs. No run broke another guarantee.
