# 18,000 saves/s on one machine

## Problem

`peak --rate-scale 2 --duration 12s` should meet the SLO from its first second. It missed it, on a quiet machine in the first 3 s, so the guess was that something is cold.
All figures are from virtual machines with 32 cores that also run the 60,000 devices.

## Nothing is cold

With the warm-up removed and the processes sampled every second, the first second's p99 was 377 and 1,270 ms in two runs, and no later second was better than 971 ms. There were at most 20 handshakes a second.
One thing does start cold: deliveries are coalesced by the previous second's rate, so the first second has 110,000 to 140,000 writes to devices instead of 70,000. That ends well within the warm-up, and I left it.

The cores' time before any change, with the data in memory:

| Saves/s | Gateways | Metadata | Storage | Load processes | Idle |
|---|--:|--:|--:|--:|--:|
| 9,000 | 9.1 | 3.6 | 3.0 | 6.9 | 9.2 |
| 18,000 offered, 16,700 acknowledged | 11.5 | 5.1 | 4.6 | 7.3 | 3.4 |

Most of the cost does not depend on the rate, so 18,000 saves/s leave little slack, and any stall makes a queue. Three things then decide the p99.

1. **A deferral was amplified.** In one run 0.35% of the requests were deferred, and the p99 was 877 ms. It was 473 ms in the home folders, whose devices rarely save twice, and 1,720 ms in the company folder.
   After one deferral a device needs a grant for each request in the next second. Retries had a shorter target delay than new requests, so on a busy machine their limit fell to 2, while new requests ran with credit to spare.
2. **A gateway collects garbage every 3.5 s, for 100 to 330 ms.** In a run that logged each collection and the run queue's delay, nearly every delay above 45 ms fell into one. The longest was 222 ms.
3. **The disk.** 18,000 saves/s write 620 MiB/s. This one falls to about 450 once its burst allowance is used.

## Changes

| Change | Its own gain |
|---|---|
| Retries may use the credit that new requests leave, by Little's law | In `TestRetriesAfterAStallAreNotStarvedWhileNewRequestsAreFast`, all of 200 retries finish within 600 ms, against 26. Not timed alone on a cluster |
| [Huge pages](huge-pages.md) | 7% of the servers' CPU time in one pair of runs, which is probably high |
| The gateway frames its WebSocket messages itself, and does not copy them before TLS | The library's writer was 3.0% of the gateways' profile in heartbeats and deliveries, and 0.6% in replies. [An earlier attempt](device-channel.md#profile) measured 5%. Not timed alone |
| `sendto` instead of `write` to devices | The file layer was about 1% of the gateways' profile. Not timed alone |
| A block read grows its goroutine's stack at its start | Copying stacks was 2.2% of the gateways' profile and 3.5% of the storage nodes'. Not timed alone |

The last three are below what alternating runs resolve. The hand-written framing was once removed for gaining less than 10%. It is back because it is one header, and reading and control frames stay with the library.

## Results

eef315c7 against these changes alone, alternately, with a disk. Each pair of commands ran in this order:

| `peak --duration 12s` | Before | After |
|---|---|---|
| 9,000/s: server CPU per save, ms | 1.91; 1.71; 1.69 | 1.66; 1.62; 1.62 |
| Of which gateways | 1.02; 1.02; 1.01 | 0.97; 0.95; 0.95 |
| Save p99, ms | 100; 55; 56 | 60; 51; 55 |
| 18,000/s: p99 of the first three seconds, ms | 1,655, 1,044, 754; 145, 426, 569; 160, 367, 173 | 105, 322, 281; 126, 117, 212; 270, 234, 203 |
| p99 of the run | 8,159; 5,636; 8,520 | 4,620; 7,242; 8,913 |

The host withheld CPU time in the first pair. **In all six runs at 18,000 saves/s the disk throttled from the fifth second,** and storing blocks took 200 to 700 ms instead of 35. The run at 9,000 saves/s had used part of the allowance, which was my mistake.

With the data in memory, 7b4767fc against d2f6c9bc, alternately, both built with `-tags faults`:

| 18,000/s | 7b4767fc | d2f6c9bc |
|---|---|---|
| Save p99, ms | 2,277; 864; 4,719 | **125; 173; 123** |
| The worst second's p99 | 3,195; 1,556; 6,160 | 175; 307; 175 |
| Server CPU per save, ms | 1.28; 1.23; 1.29 | 0.99; 1.07; 1.02 |
| Of which storage nodes | 0.28; 0.26; 0.29 | 0.15; 0.17; 0.15 |

**That table flatters the change.** No change explains the storage nodes' gain. A third of their time had been the first touch of the pages of their files, which the host must back.
My reading is that the new load processes free 10 GB of backed pages when they collapse their heaps, and that the files then get those.
So I ran both servers under the new load processes, alternately. This is the fairer comparison, and it has only three runs:

| 18,000/s | 7b4767fc | d2f6c9bc | 7b4767fc |
|---|--:|--:|--:|
| Save p99, ms | 623 | 188 | 252 |
| The worst second's p99 | 1,139 | 334 | 334 |
| Server CPU per save, ms | 1.21 | 1.04 | 1.12 |
| Of which gateways and metadata nodes | 0.95 | 0.88 | 0.89 |

The release then stored blocks in 25 to 45 ms for the first seven seconds, which supports that reading. It slowed down afterwards and d2f6c9bc did not, so the storage nodes' difference is still unexplained, and I do not count it as a gain.
Between 7b4767fc and d2f6c9bc there are also the bug fixes and the batched opening of subscriptions.

## Beyond 18,000 saves/s

One run each of d2f6c9bc with `-tags faults`, with the data in memory. No run violated a promise.

| Run | Acknowledged per second | Save p99, ms | Failed requests | Slowest delivery, s | Idle cores |
|---|---|--:|--:|--:|--:|
| `peak --rate-scale 2.5 --duration 12s`; the host withheld 2 cores | 21,263 of 22,500 | 1,622 | 0 | 1.3 | 2 |
| `peak --rate-scale 4 --duration 12s` | 20,722 of 36,000 | 10,093 | 96,062 | 2.0 | 1 |
| `overload` | 23,500 during the burst | 10,027 | 30,440 | 1.4 | under 1 |

**The limit within the SLO lies between 18,000 and 22,500 saves/s, and 27,000 are not reached.** The machine is full: a save costs 1.0 ms in the servers and 0.4 in the devices, and 27,000 allow 1.19 in all.

**`overload` does not recover within 5 s.** The p99 was still 1.6 s in the tenth second after the burst; that target [needs 27,000 saves/s](admission-by-queueing-delay.md#what-scheduling-cannot-do) too.
While the backlog drained, the rate fell from 21,600 to between 12,000 and 16,000 with no idle core. I did not profile that phase, and it is the next thing to examine.

Two ideas for an overload were not tried. Coalescing for 1.2 s would spare about 19,000 writes a second, but takes from the margin of P7. A device could also hold its requests for as long as it has a backlog: gateways deferred up to 10,000 a second, each after receiving its body.

## What stands in the way

- **1.0 ms per save at 9,000 saves/s.** The gateways alone need 0.95. They make 72,000 writes a second for heartbeats and deliveries, which were 29% of their profile, and 48,000 are needed for heartbeats alone. Commits were 23%, in which no function has more than 4%.
  In the metadata nodes, applying on five replicas was 36%.
- **The lifetime of commands and the other fixes since 7b4767fc** cost nothing measurable: 1.69 against 1.74 ms in one run each.

These were considered and not built:

| Idea | Why not |
|---|---|
| Hold every entry for 700 ms or until the heartbeat | By calculation a tenth fewer writes, or 3% of the machine, for a much longer median delivery |
| A larger heap for gateways | It halves the collections, for 300 MB more in each gateway. [It gained nothing before](adaptive-batching.md#hand-written-runtime-code) |
| Send commands once per round | Receiving them one by one is a fifth of the metadata nodes' time at 9,000 saves/s, but [a timer gained nothing before](adaptive-batching.md#hand-written-runtime-code) |
