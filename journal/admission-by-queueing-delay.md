# Admission by queueing delay

## Problem

The [gate](load-shedding.md) ran as many requests as had completed within 200 ms. One end-to-end latency cannot tell a full cluster from a slow device or one slow shard, so each case had got a rule of its own:
slots that expired, a limit of 32 for late deliveries, a second limit for late feeds, a lane for listings, a limiter for block writes, and a timer that granted retries from an estimate of the spare slots.
The rule for late feeds refused uploads to healthy shards ([M71](bugs/M71-slow-shard-refuses-uploads.md)). None of the rules saw the queue of a disk.

## Options

| Design | Verdict |
|---|---|
| Keep the window, and give each shard a share of it | Not built. It fixes M71, but slow devices still count as load, and a cluster across sites needs another setting |
| Admit while no resource reports a queue | Not built. When a queue empties, every waiter starts at once, so a slowed namespace gets hundreds of commits in one burst |
| A token bucket per resource | Not built. A rate keeps admitting during a stall, and a limit on concurrency stops by itself |
| One queue, with a weight for each class | Not built. A long download keeps its processor after its turn, and finding an eligible waiter behind a stalled shard takes a scan |
| **A semaphore per resource and class, whose limit follows the resource's queueing delay** | Built. A request acquires its semaphores in a fixed order, so it waits in exactly one queue. A lower class has a shorter target delay, as in LEDBAT |

A deferred request's channel waits in the same semaphores, and its grant is the reserved credit. That replaced the retry timer and its four constants, and a granted request is never deferred twice.

**The cost.** The controller sees only the queues that report to it. A backend that is slow without knowing it is bounded by `gateway.max_requests` alone.

## Moving devices

A gateway sent its devices away after one update with a delay above 200 ms, and three further rules limited the [cascade](shedding-cascade.md).
Now the evidence must last for 2 s at a delay of 250 ms, or proportionally less at a longer one, and two thirds of the peers must be much faster. That one comparison also ends a cascade.

`shedding_model_test.go` gives these moves per device in 10 minutes, over three seeds:

| Mean delay spike, for 1 s | Before | Evidence of 750 ms at any delay | Evidence in proportion to the delay |
|--:|---|---|---|
| 30 ms | 0 to 0.1 | 0 | 0 |
| 100 ms | 2.7 to 3.1 | 4.4 to 5.1 | 0.8 to 1.5 |
| 300 ms | 4.3 to 4.8 | 5.6 | 5.4 to 5.8 |

The last row is worse, because six of 16 gateways may now be in their backoff, against four or five. A fixed 2 s would remove it, but a gateway that is stopped for 900 ms of each second would then keep its devices for two more stalls.

Rebalancing stays, although it moves devices from healthy gateways. Without it a rolling restart leaves one gateway empty, and with two gateways the other has every device.
