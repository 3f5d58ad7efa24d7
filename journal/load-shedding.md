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
