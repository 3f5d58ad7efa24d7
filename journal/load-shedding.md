# Load shedding

## Problem

A fixed limit of 4,096 requests per gateway did not prevent collapse. Above capacity replies slow down, each waiting request
makes its device open another connection, the handshakes take the CPU, heartbeats arrive late, and devices reconnect. The
queue forms in the Go scheduler, before any handler counts it: a collapsed gateway had only 359 requests in progress.

## Options

All servers pinned to 2 cores of a virtual machine, 1,940 devices, the `peak` mix, 10 s. At 1,438 offered saves/s the cluster
acknowledges 1,378 with a median of 259 ms. At 2,714 offered:

| Version | Acknowledged/s | Visible p99 ms | P7 violations | Gateway RSS MiB |
|---|---|---|---|---|
| Fixed limit, and handshakes bounded and served newest first | 1,120 | 23,331 | 41,373 | 567 |
| Plus the adaptive gate | 1,295 | 3,211 | 139 | 435 |
| Plus SDK changes (three runs) | 1,637, 1,660, 1,532 | 475, 594, 643 | 0 | 331 (first run) |

The gate runs as many requests as recently completed within `gateway.target_latency`. It needs no knowledge of which
resource is the bottleneck. A slot expires after twice that time, so that slow clients and a shard without a leader do not
occupy it. A burst is queued; only a queue that lasts 500 ms causes refusals.

The gate alone was not enough: devices had opened 9,000 request connections, whose retries queued ahead of the feeds. After a
429 the SDK now doubles its delay with each refusal and opens no further connection for 10 s, and the handshake of a watch
stream has priority. These three were measured together. Throughput above capacity is higher than at it because batches are larger.

A single first-in-first-out queue was wrong as well: 2,000 downloads in one namespace stood ahead of every other save.
Namespaces now take turns.

The fixed limit was shared only by namespace, so one user with slow uploads to 13 namespaces could hold all 4,096 requests. A user now gets
at most three quarters. With half, one busy namespace would block the same user's other namespaces. Two such users can still fill a gateway.

## Cost

A cluster whose requests take longer than the target even when idle is held to 128 requests at a time per gateway. The
setting exists for that case. A request that is shed waits at least 2 s.

## Servers and devices on one saturated machine

The gate did not protect P7 there. In a collapsed run of `peak` at 18,000 saves/s, devices opened 5,000 to 13,000 connections/s, about 10,000 streams were replaced
for missing heartbeats, and handshakes took 11% of gateway CPU time. The two delivery workers of a gateway share the Go run queue with thousands of requests.

`peak --rate-scale 3 --duration 20s`, **one run each**:

| Change | Acknowledged/s | Replaced streams | Late deliveries |
|---|--:|--:|--:|
| None | 15,232 | 6,489 | 44,345 |
| A. Requests wait, up to 2 s, while a heartbeat is 150 ms overdue | 18,732 | 224 | 0 |
| B. After a slow response the SDK delays dials and skips nearly expired requests (7cf0076, reverted) | 18,835 | 3,821 | 496 |
| A and B | 17,569 | 394 | 0 |
| C. A, also for request handshakes, and also while a watch handshake has waited 1.2 s (2d6e8e2) | 22,984 | 0 | 0 |

I kept C. B adds nothing to A, and would limit a device whose link has a round trip above 200 ms.
The last row made me believe that P7 now held. Alternating runs, dd6909c against 2d6e8e2, showed a smaller gain:

| Run | Before | After |
|---|---|---|
| 27,000 offered: acknowledged/s | 13,775; 15,518; 15,316 | 16,215; 16,320; 16,686 |
| Late deliveries | 197,153; 60,326; 126,328 | 18,029; 40; 1,707 |
| 18,000 offered for 40 s: save p99, ms | 3,178; 10,617; 471 | 758; 5,997; 14,025 |
| Late deliveries | 0; 569; 0 | 0; 0; 181,888 |
| `reconnect`: slowest delivery, s | 4.9; 5.6; 5.7 | 4.9; 4.2; 4.1 |
| Failed requests | 5; 2; 2 | 193; 2; 0 |

At 18,000 no gain is shown; my builds and tests ran beside the third run of 2d6e8e2. A alone left `reconnect` at 5.0 and 5.3 s.
In the runs that still break P7, the load processes start their own saves 1.5 to 3.7 s late (p99), so the simulated devices lack CPU time too.
A gateway cannot see that. The cost of C is that saves wait during a reconnection storm.

## One gate

A request passed limiters for its user, its link and its namespace, a polling wait for late deliveries, the gate, the buffer limiter, two budgets in the
block client, and the shard's queue. Two of these had their own fair queue. Now the gate applies the tenants' shares under its one lock, the
buffer budget is separate, and both wait on `internal/base/fairqueue`, as the shard does. The block client still makes bulk writes wait for its send queues.

The wait for deliveries stopped all requests for up to 2 s, which made a gateway that is paused repeatedly four times slower. The gate now runs 32 requests while
deliveries are late. A user's share shrinks with the free slots, so two users can no longer fill a gateway. No gain in CPU time was expected or measured.

**This did not make overload on one machine harmless.** One run each of 292f96e with 60,000 devices, servers and devices sharing 32 cores:

| Offered | Acknowledged per second | P7 violations | Generator's scheduling delay, p99 | Generator's memory |
|---|---|--:|--:|--:|
| 18,000/s, a storage node dies at 3 s | 17,000 for 5 s, then 3,000 to 5,000 | 164,602 | 13 s | 9 GB |
| 36,000/s for 10 s | 19,800, falling to 3,200; no recovery within 10 s | 669,900 | 12 s | 19 GB |

The simulated devices took 0.8 ms of CPU per save and the servers 1.5 to 1.8, so 18,000 saves/s need more than the machine has. A refusal also costs
most of a save's gateway and device time, because the body has already arrived, and the SDK sends it up to three times. The channel's credit does not prevent that:
most devices have one request at a time. The next step is to tell devices of an overload before they send.

With cores of their own, the devices see no collapse. One run of 6ce7f51 on a loaded machine, servers pinned to 3 cores and the devices of `--scale 0.02` to 4 others:
7,200 saves/s were offered for 8 s, ten times the base rate. The cluster acknowledged 4,000 to 4,700 in every full second, the slowest delivery took 1.3 s,
and 90 saves failed. The retries took 5 s to drain, and the p99 was 303 ms in the sixth second after the burst and 36 ms in the seventh.

## Retries by grant

The problem was the one above: a refused save was sent again by timer, so the work of refusing grew with the overload.
Counters at 18,000 saves/s also showed 9,548 requests to move. Saturated gateways found each other faster in turn, and each move cost a handshake.

| Design | Why not, or result |
|---|---|
| Send the head first, and the body after a grant | A mean body costs about 15 µs, and a message about 50 µs at both ends. It adds two messages to every admitted save to spare the bytes of the others. Not built |
| Hold every request in the gateway | Ten seconds of a fourfold load are 190,000 bodies, about 1.9 GB. Not built |
| Broadcast an admission probability | Idle devices hear of it after up to 1.25 s, which is too slow for a control loop. Not built |
| **Defer, and grant retries** | Built. A refusal is one empty frame. The device then holds that namespace's requests for 1 s without sending them, and the gateway grants retries in turns |

New requests go first, and retries fill the gate to half of its limit. So a device without a backlog has normal latency once the load ends.
A busy gateway also tells its peers that it has no capacity, and late heartbeats of channels now slow the gate, as late entries did.

**My first grants were wrong.** A device got at most as many retries as the gateway had deferred itself, usually one per turn, and retries had a third of the gate and a tenth of the capacity.
After a reconnection storm, the busiest writers then timed out: 17,884 failed requests in one run. Devices now report a backlog each time it doubles, a grant covers up to 32, and the shares are a half and a quarter.

A quarter of `peak` on one VM with 8 cores, devices included: `--scale 0.25 --storage-nodes 4 --metadata-nodes 3`, 500 devices in the company folder, and a burst of four times the rate (9,000/s) for 8 s. Three alternating runs of 18 s:

| | Acknowledged/s | Slowest delivery, s | Late deliveries | Failed requests |
|---|---|---|---|---|
| 596f63c | 3,422; 3,261; 3,420 | 6.7; 8.9; 8.2 | 446; 1,094; 608 | 10,837; 12,382; 15,286 |
| With grants | 4,103; 4,029; 4,141 | 1.9; 0.9; 1.2 | 0; 0; 0 | 17,068; 17,921; 15,542 |

The failures are not comparable. The release's load processes started saves up to 7 s late (p99), before their timeout began, and a failed download now counts each revision of its batch.
The gain of the grants alone is not isolated. At a mild overload (1.5 times the capacity, one run each), the commits before and after both kept P7, and both were normal 5 s after the burst.
At full size, on hosts that withheld a third to a half of the cores, two runs of the same burst acknowledged about 6,000 saves/s with a slowest delivery of 2.0 and 3.2 s.

**Recovery takes as long as the backlog.** Nothing is dropped before its timeout of 10 s, and a busy writer's new saves wait behind its own. That VM's capacity is 1.9 times the base rate, and its p99 was still 0.8 s in the ninth second after the burst.
A faster VM, with a capacity of about 2.8 times the base rate, had a p99 of 195, 89 and 150 ms in the fifth second after the burst, and a slowest delivery of 0.9 s in all three runs.
Failing deferred saves sooner would improve that figure and help no user.

## One byte budget

Bodies on channels had a fixed budget of 512 MiB beside `gateway.buffer_size`, so that bulk transfers could not exclude saves. They now use the same budget, and may exceed it by a quarter.
