# Mass reconnection

## Problem

P7 failed whenever thousands of devices reconnected together: in the chaos test (up to 3,791 late deliveries in an hour), when a gateway paused
at 9,000 saves/s, and in `reconnect.json` (entries up to 78 s late, and no recovery). My earlier conclusion was that the machines were simply too
small. That was wrong. Most of the work in a storm was wasted: abandoned handshakes, surplus connections and repeated journal reads.

## Steps

`reconnect.json` disconnects 60,000 devices for 2 s at 9,300 saves/s. **One run per row** on the 32-core development machine, which also ran the
devices and 0 to 3 cores of other work. "Bystanders" are 800 connected devices in a load process of their own (`hot-folder-control.json --cluster`).

| Change, cumulative | Late deliveries | Slowest, s | Failed requests | Bystanders' worst second, p99 ms |
|---|--:|--:|--:|--:|
| Raced watch requests, shared TLS sessions and shared catch-up reads (d0ffbbe; not measured separately) | 12,914 | 13.7 | 1,386 | |
| Requests wait for the watch's dial; fewer watchdog polls; no hedge after a late timer | 14,387 | 15.1 | 5,320 | |
| The same with huge pages, dropped | 25,800 | 17.0 | 10,512 | |
| One dial at a time, spaced by the last dial's duration (057baae) | 0 | 3.4 | 0 | |
| Nine gateways instead of eleven, with less heap headroom (cef0075) | 1 | 5.0 | 137 | 5,505 |
| Dials run in the background | 0 | 3.3 | 0 | 3,325 |
| Heap headroom during a storm, up to 300% | 0 | 3.4 | 76 | 659 |
| Request handshakes yield once | 0 | 3.0 | 0 | 598 |
| All handshakes yield once (4c18697) | 0 | 3.0 | 0 | 532 |
| Storm headroom of 100%; gateways got an event loop meanwhile | 0 | 3.5 | 409 | 2,785 |
| A long queue shortens the dial spacing | 1 | 5.1 | 4 | 2,998 |
| A watch handshake that has waited 1.2 s does not yield (22a1b9a), three runs | 0 | 4.1, 3.6, 3.9 | 0 | 950, 2,883, 1,019 |

The second row changed nothing, because I had guessed the cause. Sampling the connection count showed it: 190,000 connections were opened for
60,000 devices, and the load processes ran out of descriptors. Each queued save had dialled its own. After 057baae there were 100,000.

## Design

- **A slow attempt is never abandoned.** The SDK adds an attempt at the next gateway and keeps the first. The gateway skips the key exchange for a
  peer that has closed, so it can serve handshakes in order. This replaced probes, doubling timeouts and their back-off.
- **Sessions resume at any gateway**, with P-256 only. The session secret descends from a hybrid post-quantum handshake, so the resumed
  connection keeps that protection, and no certificate is signed or verified. A handshake that does not resume is aborted and repeated in full.
  From the profile, a connection now costs about 0.75 ms for both ends.
- **The ticket key travels with node credentials.** The first version derived it from a key in the cluster map. That key is in every backup, whose
  reader could then have impersonated a gateway. Deriving it from the CA's elliptic-curve key would have undone the post-quantum argument.
  [Rotating keys](ticket-keys.md) have since replaced that permanent key.
- **A journal page extends the ring backward**, so the devices of one namespace share it. Before, 32 reads at a time served at most about 1,600
  streams per second and gateway.
- **`runtime.Gosched` after the handshake gate.** A goroutine woken through a channel runs next, and those woken by the network wait in the global
  queue. My reading is that the chain of handshakes starved feeds and saves in this way; gateways had reported stale feeds during storms.

Not built: one multiplexed connection per device. It would remove the remaining 40,000 request handshakes, but needs a protocol of its own.

## What remains

On one machine the storm needs about 50 core-seconds for the watch streams alone, beside 22 busy cores. Finishing within 5 s therefore saturates
the machine, and bystanders miss the save SLO for about 6 s. With devices and gateways on their own machines they meet it; see [scaling](first-release-scaling.md).

## Later

[The device channel](device-channel.md) has replaced the direct HTTP path, parking, and the SDK's own pool and dial policy. Their code is at 596f63c.

## The storm on the device channel

With the channel, the slowest delivery of the full storm was 7.6 s against the release's 5.9 s. I expected repeated or full handshakes. Counters from one full run showed neither:

| Per reconnected device | |
|---|--:|
| Resumed handshakes; full handshakes | 1; 0 |
| Authentications, from the gateway's cache | 3 |
| Linearizable reads | 1 |
| Journal reads for the catch-up, which came from the rings | 0 |
| Requests to move | 0.04 |
| CPU ms in the load processes: TLS handshake; whole upgrade | 0.63; 0.86 |
| CPU ms in the gateways: TLS handshake; HTTP upgrade | 0.39; 0.13 |

**Roofline.** `go test ./test/channel -run '^$' -bench Reconnection` resumes a session, upgrades and sends one request. That costs 1.3 to 1.4 ms for both ends, with 8 or with 4,000 devices at once, and allocates 131 KB, mostly in `crypto/tls`.
The key exchange is a fifth of it, because resumption already avoids the post-quantum hybrid. So 60,000 devices need about 80 core-seconds, or 2.5 s of a whole machine with 32 cores. With the devices on it, 2 s cannot be reached.
TLS 1.2 resumption would need no key exchange, but its tickets hold the traffic secret; see [ticket keys](ticket-keys.md).

The regression was one of order. In the release a save needed a second handshake, which waited for those of the watches. On the channel, the first devices sent their backlog at once, and it took the CPU from the handshakes of the rest.

| Change, cumulative, at a quarter of the size or less on VMs with 8 cores | Slowest delivery, s |
|---|---|
| Before (a fifth, one run) | 5.6 |
| Channels that open during a storm get no retry grant until it ends, for at most 4 s; [cheaper load processes](load-generator.md#costs-that-real-devices-do-not-have) (a fifth, one run) | 3.1 |
| The same at a quarter, on that VM | 5.9, 5.8, 5.6 |
| The SDK measures its scheduling delay by yielding, and the upgrade tells the device to hold its saves | 3.2, 3.3, 3.5 |
| 596f63c, alternating with the last row | 4.6, 9.9, 6.4 |

The third row had 1.17 handshakes per device. The SDK extended its hedge delay by the lateness of a timer, but a timer's goroutine bypasses the run queue in which network events wait, so a starved process looked idle.
Yielding measures that queue, and also lets pending handshakes run before the next hedge. The last change left 1.002 handshakes per device.
The devices that stayed connected had a save p99 of 251, 258 and 324 ms, against 3,752, 8,290 and 4,588 ms.

**The cost** is that a reconnected device's saves wait for the end of the storm. In the slowest of those runs 16 saves timed out, and in the release's runs 0, 234 and 24.

**A paused gateway.** The silence timeout had grown by four times the scheduling delay, so busy load processes stayed on a paused gateway: 5.3 s and 525 late deliveries in one run. With one times the delay, the same run gave 3.6 s.
Calling only 512 pending handshakes a storm, instead of 128, did not shorten that failover (slowest save 1.7, 1.9 and 1.7 s against 1.8, 2.4 and 1.7 s), and was not kept.

With cores of their own, devices catch up within the target. `scripts/benchmark-overload 0-2 3-7 reconnect --scale 0.0625 --duration 17s --workers 3` has as many devices per server core as the full workload on 32:
slowest delivery 1.65, 0.95 and 0.95 s, and a save p99 of 272, 129 and 127 ms for the devices that stayed connected.
