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

## Cost

A cluster whose requests take longer than the target even when idle is held to 128 requests at a time per gateway. The
setting exists for that case. A request that is shed waits at least 2 s.
