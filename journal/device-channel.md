# The device channel

## Problem

A device had a watch stream and a pool of request connections. A reconnection storm opened 100,000 connections for 60,000 devices, and every
overload made devices dial more. Seven dial heuristics, a hand-written HTTP client, a second request parser in the gateway and connection parking existed only
to contain that; see [reconnection](reconnection.md), [the SDK's transport](sdk-transport.md) and [gateway connections](gateway-connections.md).
Behind a load balancer, the heartbeats of the stream said nothing about the gateway that held a save, which then stalled for up to 64 s.

## WebSocket or HTTP/2

`go test ./test/channel -run '^$' -bench Transport/NAME -benchtime 10000x -cpu 2` sends commits of 4 KiB over 2,000 TLS connections in turn, to a handler
that only reads them. Both ends are in one process. Three alternating runs on a heavily loaded machine:

| | CPU per request, µs | Memory per idle connection, KiB | Goroutines |
|---|---|--:|--:|
| `net/http` HTTP/2 | 256, 271, 293 | 68.6 | 3 |
| Channel on `coder/websocket`, with the whole SDK | 99, 86, 106 | 42.2 | 2 |

HTTP/2 would also need a handler goroutine for each open watch, which the table leaves out, and a blocking write for each delivery. A reverse proxy
splits its streams over the gateways, so its pings would again say nothing about the gateway that holds a save. A WebSocket stays with one gateway.

## Decisions

**The channel carries HTTP requests, not messages of its own.** The plan was typed messages over `gateway/files`. That would have repeated authentication, the account lease, admission,
the watchdog and metrics for each message type, and a missed check would have been a leak. A frame now becomes an `http.Request` for the same handler. In the profile below,
routing and building the request are about 2% of the gateway's CPU. Every small endpoint got the channel at once, and so will later ones.

**A subscription is a watch request for one namespace.** Isolation of errors, and adding and removing namespaces, then needed no new code in `fanout`, only streams without heartbeats.
The cost: entries of two namespaces no longer share a write.

**No writer goroutine in the gateway.** Whoever has a frame encrypts it into memory and tries one non-blocking write, as event streams already did. A goroutine exists only while the socket is full.

**Heartbeats.** A write to a socket is nearly all of a heartbeat's cost, so only fewer of them help. Before, one was due every 750 ms, because a save relied on them. Now a device with a request
gets one after 450 ms, and an idle one after 1,250 ms. Any frame counts as one. They were 16% of the gateway's CPU, and are 8% in the profile below, which has another mix of devices.
A longer interval would halve that again, but detection (2 s), an attempt at another failed gateway (1 s) and the catch-up must fit into the 5 s of P7.

**Make before break** stays. The device need not tell a slow gateway from a slow link: the old channel speaks first unless the gateway is the cause.

**A throttled gateway must detect itself.** Stopped for 0.3 s of every 0.4 s, it misses no heartbeat. It now measures its stalls, and sheds devices if most sampled peers report a quarter of that delay or less.
Round trips to the peers are useless for this, because they include its own stalls.

**Pushed blocks** are authorized by the entry that names them, not by a linearizable read. The subscription delivers an entry only to a member, and the block follows within 1 s or not at all.
That equals a download that began when the entry was sent. The limit of one frame covers 91% of the files of `peak`. That workload's devices download a random share of revisions,
so they cannot ask for pushes, and its figures include no gain from them. I kept that meaning, so that runs stay comparable with the release.

**Credit** is a fixed 4 MiB. The gateway could withhold it under overload, but a typical device has one request in flight, so that would limit only the few busy writers. `Retry-After` does the rest.

## What went wrong

- One channel in 500 closed at once. `net/http` reads one byte ahead while a handler runs, the device's first frame could arrive before the hijack, and I had discarded that buffer.
- The first rule for stopping asked the devices to move and ended their subscriptions 50 ms later, which undid make before break. The gateway now waits up to 1 s for them.
- Sync knew no block list of the base revision when it uploaded, because hashing had replaced it. Without a query, a small edit would have sent the whole file. It now stores the list that it sent.

## Profile

`peak --scale 0.1 --gateways 1 --duration 12s` on a loaded machine. All 2,000 devices of the company folder are on that gateway, ten times their share in the full workload.

| Share of the gateway's CPU | % |
|---|--:|
| Entries, of which three quarters are the write system call | 28 |
| Requests and their replies | 22 |
| Garbage collection | 13 |
| Scheduler | 10 |
| Heartbeats | 8 |
| Reading frames | 5 |

The library's write path, mostly its locks made of Go channels, is 6% within these rows. That is below the 10% for which the design allows hand-written framing.
The commit "Try framing the gateway's WebSocket messages by hand" gave 1.10 against 1.16 ms per save, in one run each, and was removed.

## Results

**The channel does not lower the gateway's CPU per save in steady state.** I had expected it to. Three alternating runs of `peak --scale 0.1 --gateways 1 --duration 10s` on a loaded machine,
without faults and with a company folder of 200 devices at its full rate. The two commits differ in no other gateway code on the save path.

| | Gateway CPU, ms/save | Gateway memory, MiB | Devices' CPU, ms/save | Devices' memory, MiB | Save p99, ms |
|---|---|---|---|---|---|
| Before (859351f^) | 1.08, 1.09, 1.10 | 389, 394, 395 | 0.89, 0.90, 0.87 | 855, 858, 856 | 36, 40, 45 |
| Channel (aa81e82) | 1.11, 1.22, 1.14 | 366, 361, 362 | 0.94, 1.04, 0.96 | 669, 674, 674 | 36, 34, 43 |

System time fell by a tenth, with the heartbeats. User time rose by more. My reading is the WebSocket layer on every delivery, and a handoff from the reader to a worker for every request,
where the direct path had neither. The cost that remains is the number of socket writes, about 17 for each save in the profiled run, which one connection does not change.

The gain is in failures. With one of three gateways paused behind a round-robin nginx, a save takes 1.2 s, or 1.6 s without the upgrade (`go test -v ./test/proxy -run Paused`).
In one run each of `reconnect --scale 0.1 --gateways 2 --duration 17s` on a loaded machine, the slowest delivery took 2.7 s in the release and 1.4 s now, and save p99 was 2.7 s and 1.0 s.

Full `peak --duration 12s` at 488dc7e on a quiet 32-core machine, three runs: save p99 165, 72 and 70 ms; gateway CPU 1.02, 1.01 and 0.99 ms per save, and 1.95, 1.72 and 1.67 ms for all servers.
The gateways held 4.0 GiB for 60,000 devices. The release's runs of that comparison did not start, because I passed a flag that it lacks.

## The full reconnection storm got worse

`reconnect --duration 17s` on a quiet 32-core machine that also runs the 60,000 devices, three alternating runs:

| | Slowest delivery, s | Late deliveries and other violations | Devices' scheduling delay, p99, s |
|---|---|---|---|
| 596f63c | 11.7, 6.1, 6.5 | 12,840, 156, 127 | 4.7, 1.0, 1.1 |
| 488dc7e | no result within 70 s, 25.0, 21.1 | unknown, 100,043, 73,820 | unknown, 8.0, 5.5 |

The load processes starve. My reading, which no profile has confirmed: an upgrade through `net/http` and the WebSocket library needs more wake-ups than the old dial. In a starved process every attempt then
outlasts the hedge delay, and channels look silent, and both add handshakes. The SDK now extends those two timeouts by its own scheduling delay.
Next to try: one TLS handshake at a time for each search, as the release had, and a profile of a load process during the storm.

**The storm is not shown to be fixed.** With that change, one run of `reconnect --duration 17s --profile-directory DIRECTORY` gave no result within 58 s.
It is weak evidence: the virtual machine's processors waited 883 s for their host and ran for 699 s.
A variant, not kept, made the hedge delay of a reconnecting watch 2.5 s and doubled it with each attempt, even while a save waited. Its one run also gave no result within 58 s (196 s waited, 1,330 s run).
No profile was read, and handshakes were not counted.

## Two unexplained dials

`TestDeviceLeavesAGatewayOnlyForItsOwnFault` once saw two extra dials with all five storage nodes paused, and was then changed to pause three. It pauses all five again, and passed 23 of 23 runs.
The cause was not found. One candidate is `gateway.isAtFault` in the SDK, which leaves a gateway at a request's second failure other than an overload, even if storage caused it.

## The storm after b765748

`tessera-bench run workloads/reconnect.json --duration 17s --read-back-fraction 0.02` on the idle 32-core machine, alternately:

| Commit | Slowest delivery, s | Late deliveries | Failed requests |
|---|---|---|---|
| 596f63c | 3.7, 5.9, 6.6 | 0, 117, 325 | 1, 0, 1 |
| bd712c9 | 5.8, 7.8, 7.6 | 484, 7,138, 7,516 | 12, 484, 13 |
| bd712c9, with a hedge delay that doubles with each attempt of a reconnecting watch (one run) | 6.7 | 2,534 | 583 |

The delays of over 20 s did not recur, but the channel is still worse than the first release. The longer hedge delay gained nothing and was not kept.
[The storm was later profiled and fixed](reconnection.md#the-storm-on-the-device-channel), and [overload got its own credit](load-shedding.md#retries-by-grant).
