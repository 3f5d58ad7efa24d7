# C27, J12: deliveries fell behind under overload

**Found by** an independent test at four times the peak, and by the project's own benchmarks.

**Symptom.** Connected devices saw revisions after up to 39 s. The simulated devices shared the servers' cores, so the servers' part was unknown.

## Separating the servers' part

The runs below use a tenth of `peak` (7,800 devices) at four times its rate. The servers share three cores, and the devices have six others.
Other work ran on the machine at a lower priority. A first attempt without that priority was useless: the devices started their own saves 6 s late.

With two gateways, neither 596f63c nor 04f48c7 had a late delivery (slowest 1.5 and 1.1 s, one run each). That suggested that only the devices had been starved, which was wrong.
With twelve gateways on the same cores, 04f48c7 failed.

## Cause

Each gateway's gate always admitted 128 requests, and otherwise as many as had completed in its best recent interval. Both leave room for bursts, and that room
grows with the number of gateways. A trace showed a gate at 128 or more throughout, while its feeds were up to 3 s old. The gate slowed down only for the gateway's own late writes.
At 3 s the gateway closes the shard's streams, and the devices then had to subscribe again at overloaded shards.

## Fix

For 5 s after any feed was confirmed late twice within 5 s, the gate admits the mean of its recent completions per interval, and at least 32.
The first version reacted to any missed confirmation, which caused [M50](M50-shard-outage-refuses-healthy-saves.md) and [M51](M51-one-stall-refuses-slow-uploads.md).

| 12 gateways, 30 s, seeds 301 to 303, alternating | Late deliveries | Slowest, s | Acknowledged saves/s |
|---|---|---|---|
| 04f48c7 | 12,299; 3,874; 717 | 15.9; 16.4; 10.8 | 974; 613; 887 |
| The first version | 0; 0; 0 | 3.4; 1.8; 2.2 | 933; 1,025; 1,066 |
| The final version, measured afterwards | 0; 0; 0 | 2.8; 2.9; 3.1 | 971; 874; 933 |

The other figures here are for the first version.

With all five metadata nodes on one core and six times the rate, one run each: 5 late deliveries and 5.7 s before, none and 2.5 s after.

**A failed attempt** limited the gate to 32 only while most feeds were late. It left 87 late deliveries in the first set-up and 355 in the second, one run each.
The feeds are late in turn, so the signal was mostly off, and the full load returned at once.

**Tests.** `TestManyGatesWithLateFeedsBoundTheQueueOfTheirBackend` fails without the lower limit. `TestFeedsAreLateAfterADelayButNotThroughoutAnOutage` covers the signal, and `test/repro/delivery/C27-overload-delays-deliveries` real processes.

**Cost.** In the second set-up, 2,436 saves/s instead of 2,880. At a tenth of `failover`, one run each, the save p99 was 246 ms against 206, without errors.

## At full size

60,000 devices offered 36,000 saves/s for 20 s on an otherwise idle VM. `taskset` gave the servers 16 cores, and the devices the other 16. The versions alternated.

```sh
tessera-bench run workloads/peak.json --rate-scale 4 --duration 20s --set=repair.out_delay=5s --read-back-fraction 0.02
```

| Figure | 596f63c | ca0c69b |
|---|---|---|
| Late deliveries | 401,476; 3,958; 14 | 0; 0; 0 |
| Slowest delivery, s | 41.7; 11.5; 6.5 | 3.0; 1.9; 2.5 |
| Acknowledged saves/s | 4,432; 9,505; 8,371 | 9,590; 10,387; 9,622 |
| Failed saves and downloads | 590,944; 567,008; 564,592 | 570,645; 560,706; 579,703 |
| Longest scheduling delay of a device, s | 14.0; 5.1; 2.1 | 2.3; 2.0; 1.0 |

The devices of 596f63c nearly saturated their own cores, so part of its lateness is theirs. Mass reconnection is in [W3](W3-mass-reconnection-delays-deliveries.md).

**What remains.** A feed that misses three confirmations still leaves a slow leader for followers that may be slower.
