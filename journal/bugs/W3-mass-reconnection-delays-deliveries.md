# W3: a mass reconnection delayed deliveries beyond 5 s

**Found by** a comparison of an unreleased build with 596f63c.

**Symptom.** When 60,000 devices reconnected, the slowest delivery took 7.6 s against 5.9 s. b25f133 still [missed the bound](../cost-of-the-fixes.md) in three runs, on a host that withheld CPU time.

**Cause and fix.** No change was made for this bug alone. Subscriptions compete with the devices' queued saves, which the fix for [C27](C27-late-deliveries-under-overload.md) limits. No run separates that fix from the other changes or from the quieter host.

**Measurement.** The versions alternated on an otherwise idle VM with 32 cores that also ran the devices.

```sh
tessera-bench run workloads/reconnect.json --set=repair.out_delay=5s --read-back-fraction 0.02
```

| Figure | 596f63c | ca0c69b |
|---|---|---|
| Violations | 41,052; 1; 0 | 0; 0; 0 |
| Slowest delivery, s | 38.4; 5.0; 4.1 | 3.3; 3.1; 3.0 |
| Failed saves and downloads | 79,407; 0; 0 | 41; 0; 0 |
| Save p99, s | 24.0; 5.7; 4.6 | 6.8; 6.8; 6.3 |
| Time that the vCPUs waited for the host, s | 61.7; 1.2; 1.1 | 7.0; 3.3; 2.8 |

**A wrong guess.** A tenth of the devices does not show the bug: the slowest delivery took 2.8 s on 596f63c and 3.0 s on 04f48c7, one run each. The latter had 353 failed requests, and the former none.

**Test.** The command above exits with 1 after a late delivery. It needs a whole machine, so CI does not run it.

**Cost.** In the two quieter pairs, the save p99 is 1.2 and 1.7 s longer.
