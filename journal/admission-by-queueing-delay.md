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

## Three mistakes in the controller

The simulated tests passed with each of them. All figures are from a VM with 32 cores, on which each scenario had 8 cores for its servers and devices, unless a row says otherwise.
"Overload" is a quarter of `peak` on two gateways, whose capacity is about 7,000 saves/s. [C27](bugs/C27-late-deliveries-under-overload.md) is twelve gateways and ten other nodes on three cores.

**The minimums were too high.** Each gateway could always run 64 requests and start 320 a second, and twelve of them together exceeded the cluster's capacity.
C27's slowest delivery was 7.8, 4.8 and 8.4 s, against the gate's 4.3, 1.2 and 1.5 s in alternating runs. The guaranteed rate is now 40 a second.

**A queue is not proof that the admitted requests caused it.** Heartbeats, deferrals and other processes also fill the run queue. With low minimums, an overload drove the limit down, and the queue stayed.
I tried to make the signal less sensitive. The rate was five times the base for 5 s; three runs each, the first of the first three rows on a contended host:

| Variant | Failed requests | Seconds outside the SLO, of 23 |
|---|---|---|
| As built (e07d608a) | 15,254; 10,137; 5,475 | 22; 16; 14 |
| The lower of two successive samples, and a limit of up to four times the running requests | 16,043; 1,776; 4,948 | 22; 17; 14 |
| That, and requests wait in the gateway for 1 s before they are deferred | 26,563; 3,097; 3,921 | 22; 19; 15 |
| The second row, with a target twice as long | 613; 431; 102 | 12; 11; 9 |
| That, and `GOGC=400` in gateways | 1,492; 0; 480 | 16; 11; 10 |

The first row acknowledged 1,900 to 5,100 saves/s in most seconds of the overload. The longer target restored the throughput, but C27's slowest delivery was then 3.4, 6.0 and 7.1 s. No target suits both.
So the old window returned in another role: a limit is not reduced while requests finish within 200 ms. A resource must report a queue *and* its requests must be slow. None of the variants was kept.

**A starved process sees no delay half of the time.** Its samples alternated between 10 and 500 ms, and each short one raised the limit to the number of running requests. Grants of 32 multiplied that.
On the loaded development machine, C27's slowest delivery was 8.1 and 16.3 s. With a moving average, a limit that grows only from itself, and grants within twice the limit, it was 1.9 s (single runs, with a trace of the limits).

## Result

Three alternating runs of e9c2ad60 and 8fdf8260, at a quarter of the size on 8 cores. The later commit also has the disks' credit and the shards' queues, so the controller's own share is not isolated.

| Scenario | Figure | Before | After |
|---|---|---|---|
| Five times the base rate for 5 s | Failed requests | 4,806; 0; 0 | 0; 0; 0 |
| | Seconds outside the SLO, of 14 | 13; 10; 8 | 11; 9; 10 |
| | Slowest delivery, s | 2.4; 1.2; 1.0 | 1.0; 0.8; 1.0 |
| C27 for 12 s | Slowest delivery, s | 7.2; 2.4; 1.6 | 1.3; 1.4; 0.9 |
| `reconnect`; no request failed | Seconds outside the SLO | 11; 10; 9 | 8; 8; 7 |
| | Save p99 of the connected devices, ms | 243; 244; 195 | **406; 512; 309** |
| Two of five nodes of each role are killed; no request failed | Seconds outside the SLO | 3; 4; 3 | 4; 3; 3 |

Throughput and CPU time per save did not change measurably. A reconnection ends sooner, and connected devices now miss the SLO during it. I suspect the higher limits of handshakes and retries, but did not test that.

## What scheduling cannot do

**Recovery after an overload.** The target is the SLO 5 s after the load falls. A busy writer's new saves wait behind its own backlog, and turns between namespaces leave the backlog with the busiest writers, who make far more than 1% of the saves.
The p99 therefore recovers only when the backlog is gone. After 10 s at 36,000 saves/s, a capacity of C leaves 10 × (36,000 − C) saves, which drain at C − 9,000 a second. Five seconds need C = 27,000.
Serving the busiest writers first during the overload would improve the figure and starve everybody else, so it was not built.

**Reconnection on one machine.** A quarter of `reconnect` has 15,000 devices on 8 cores. Both ends of a reconnection cost 1.6 ms, so the storm takes the whole machine for 3 s.
The 11,500 saves of those 3 s and of the 2 s offline then drain at about 3,700 a second beside the new ones, which takes another 3 s. Closing every connection at once adds one or two seconds with a p99 of about 300 ms.
Any order of that work leaves more than 5 s outside the SLO. The devices' half of it is on other machines in real use.

## Handshakes and commits

Key exchanges had a gate of their own, with one slot for two processors. They are now a priority of the processors' semaphores. That removed a mechanism; no gain was measured.
In a profile of a storm, the key exchange is 15% of a gateway's time, garbage collection 15%, stack growth 6% and system calls 15%, so no single change shortens it much.

A commit on the channel no longer builds an `http.Request`, passes `ServeMux` or copies its response. It enters the same authorization and admission as any request, because a second copy of those checks would sooner or later miss one.
Before that change, a gateway at 4,300 saves/s with 7,500 devices used 0.49 ms per save, in these shares (one profile, on the development machine):

| Work | Share |
|---|--:|
| Writes to devices: entries, heartbeats and replies | 17% |
| Reads from devices, with TLS and WebSocket framing | 13% |
| Runtime: the scheduler; garbage collection | 9%; 9% |
| Reading blocks for downloads and pushes | 7% |
| Sending blocks to storage, and the commit to its shard | 6%; 3% |
| Decoding JSON; hashing | 4%; 4% |
| Authorization, twice per commit | 3% |
| Routing, headers and the response buffer, which the typed handler removes | 3 to 4% |
| Converting and validating the operations before their blocks are stored | 1% |

The last row stays, because it keeps an invalid commit from storing blocks. The typed handler's own gain is below what alternating runs resolve, and was not measured.
The profile is flat. Most of the distance to the floor of 0.25 ms is the 11 socket writes per save and their wake-ups.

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

One run each of the gateway rows of `half-failed.json`, at a load average of 124, had these seconds outside the SLO: 2 (index 7), 2 (8), 3 (9), 2 (10) and 0 (12). Index 9 had 1 before; the longer evidence costs the difference.

Rebalancing stays, although it moves devices from healthy gateways. Without it a rolling restart leaves one gateway empty, and with two gateways the other has every device.
