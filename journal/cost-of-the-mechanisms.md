# What marks, checksums and the version gate cost the servers

247be6d and eebaa2c ran `tessera-bench run` alternately, three times each, on a 32-core VM that also ran the devices. Each used its own load generator. No run had a failed request or a violation.

| Workload | Figure | 247be6d | eebaa2c |
|---|---|--:|--:|
| `peak` | Acknowledged saves/s | 8,875, 8,880, 8,880 | 8,879, 8,407, 8,878 |
| | Save p99, ms | 147, 90, 330 | 307, 4,260, 153 |
| | Server CPU per save, ms | 1.84, 1.65, 1.66 | 1.66, 1.80, 1.68 |
| | Small download p99, ms | Not reported | 553, 2,474, 549 |
| `hot-folder` | Save p99, ms | 36, 37, 36 | 36, 38, 36 |
| | Server CPU per save, ms | 2.43, 2.49, 2.37 | 2.50, 2.56, 2.49 |
| Both | Seconds that the VM waited for its host | 42, 4, 5 | 4, 112, 14 |

CPU time on `peak` is within the range of 247be6d, and on `hot-folder` about 3% higher. The run with 4,260 ms had the most contention from the host, but three runs do not exclude a worse tail.
