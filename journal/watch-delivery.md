# Delivering entries to devices

## Problem

`hot-folder` needs 4 million deliveries per second, and `peak` needs 60,000 heartbeats per second. A goroutine and a
channel per `net/http` stream had been measured at 40 KiB per stream and 21 µs per message: 84 cores for `hot-folder`.

## Design

A stream is a set of cursors into one ring per namespace, whose entries are encoded once. It has no goroutine, queue or
timer. A few workers copy from the rings to hijacked connections with non-blocking writes. `crypto/tls` cannot resume a
partial write, so it encrypts into a buffer; a goroutine exists only while a socket is full. A cursor behind the ring
reads journal pages.

One run each on an otherwise idle 32-core machine, at 65d8530:

| Measurement | Result |
|---|---|
| `BenchmarkIdleStreams`, 10,000 TLS streams | 15.4 KiB of RSS per stream, 19 µs of CPU per heartbeat |
| `hot-folder`, 15 s | 3.98 million deliveries/s on 2.46 gateway cores, saves included; save p99 28 ms; visible p99 206 ms |
| `BenchmarkFrozenWatchers`, 10,000 commits, 0 and 200 of 2,000 frozen | commit p99 48 and 81 ms; RSS 93 and 89 MiB; the 200 catch up in 91 ms |

In profiles of `peak` about three quarters of the workers' time is the `write` system call, which on loopback includes
the receiver's TCP processing. The remaining lever is the number of writes.

## Pushed entries against notify-and-fetch

Commit 14695a1 has the alternative: the stream carries only the newest `seq`, and the device fetches the entries in the
same compact encoding. 2,000 watchers, 4,000 commits at 1,000/s, three alternating runs on a shared, busy machine:

| Variant | Gateway CPU s | Metadata CPU s | Commit p99 ms | p99 age of a batch's oldest entry, ms |
|---|---|---|---|---|
| Push, 200 ms | 5.2, 5.4, 4.4 | 11.6, 11.7, 6.8 | 79, 121, 146 | 327, 349, 357 |
| Notify, 200 ms | 33.6, 33.1, 43.8 | 14.4, 14.1, 15.4 | 3,461, 4,101, 13,054 | 775, 953, 1,039 |
| Push, 50 ms | 7.2, 6.9, 5.9 | 10.4, 10.3, 4.8 | 29, 61, 224 | 80, 83, 223 |
| Push, no interval | 13.4, 8.4, 8.0 | 5.9, 4.0, 3.5 | 187, 309, 621 | 113, 248, 355 |

Push wins by a factor of six in gateway CPU. The fetches went to the shard; serving them from the ring would remove the
metadata cost but not the requests, and was not built. Without an interval the workers coalesce anyway, by being saturated.

## The coalescing interval

The first entry after a pause is sent at once. The interval after it grows with the namespace's subscribers and with the
gateway's streams and deliveries, so two devices on a quiet gateway wait under 1 ms.

Wrong guess: a limit of 600 ms would merge most deliveries of `peak` into heartbeat writes and save much CPU. On the
one-gateway model of gateway-connections.md, three alternating runs:

| Limit | Gateway CPU ms/save | Load generator CPU ms/save | Visible p50 ms | Conflicts |
|---|---|---|---|---|
| 200 ms | 0.806, 0.774, 0.796 | 0.744, 0.717, 0.724 | 49, 48, 51 | 121, 111, 118 |
| 600 ms (5be467f) | 0.773, 0.804, 0.779 | 0.681, 0.710, 0.685 | 291, 293, 289 | 367, 372, 337 |

About two thirds of the writes were already needed for heartbeats. The default stays 200 ms, and
`watch.max_coalescing_interval` selects the other.

## Heartbeats and isolation

Stopping heartbeats as soon as a shard's feed is late would make all 60,000 devices reconnect at every election. So
heartbeats continue for up to 3 s, and then the gateway closes the streams, which spares devices their own timeout.

The feed's age was first the only evidence of isolation. A fault run with an outbound-only partition showed the gap:
feeds kept arriving while saves hung for the whole 8 s. A stalled request now starts a round trip to its shard, and fails
after 2 s without an answer.
