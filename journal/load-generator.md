# The load generator

All figures are single runs on a 32-core machine with 7 to 13 cores of unrelated load, unless stated.

## Problem

At 18,000 saves/s, `peak` has 60,000 devices and about a million deliveries per second, on the same cores as the cluster. Every
delivery must be timed and checked. A history with one record per delivery would have 40 million records for one run, and on
several machines it would have to be collected and its clocks aligned.

## Decisions

**A namespace and all its devices belong to one worker.** Every promise is per namespace, so a worker checks its own histories and
both ends of each latency come from one monotonic clock. A result is histograms and counts. The alternative, spreading the devices
of a namespace over workers, was rejected without being built: it needs every acknowledgement time at every worker, and adds the
clock error to visibility. The cost of the choice is that the 2,000-device namespace cannot use more than one process.

**One model per namespace, versioned by seq.** A device is a cursor. The first recipient decodes an entry; the others compare
bytes. Downloads are drawn with a geometric skip count, not a random number per delivery. In a profile of `peak --scale 0.4`
(187,000 deliveries/s), the generator's own delivery code took 1.05 of 30.1 CPU seconds, or 0.56 µs per delivery with the
histograms. Reading the streams (`net/http`, TLS, system calls) took 8.8 s and requests 6.7 s. So the remaining cost was in the
SDK's transport, not in checking.

**Content is a piece table over AES-CTR streams.** Any revision, edits included, is regenerated from a few integers, so read-back
compares bytes without storing them or trusting a hash that the server returned.

**Read-back.** Each revision is looked up by path and seq, and blocks are fetched for 64 revisions at a time. 10,913 revisions
were verified in 1.3 s, journals included. `--read-back-fraction` exists for tuning runs.

## What went wrong

- The first full-size run collapsed and did not recover when the load stopped. The first guess was the busy machine. The profile
  showed otherwise: 70% of worker CPU was dialling and TLS handshakes, and all ten gateways sat at their limit of 18,000
  connections. A slow reply caused a probe, the probe needed a new connection, its timeout cancelled the request, and idle
  connections to abandoned gateways stayed open for 90 s. The SDK and the gateway were changed; the generator was not.
- In that run, verification took minutes, because each of 19,000 namespaces waited for its own retry timeout. A phase now ends
  after eight failed checks.
- `acked_saves_per_s` counts acknowledgements by arrival time. Counting by intended start would credit an overloaded cluster with
  the backlog that it drains after the run.

## Downloads as in sync

`download_fraction` was the probability that a device fetched one revision, with a request for each. No real device does that. Sync asks for pushed blocks, fetches the rest of a delivery in one request, and fetches nothing for a move.
The fraction now selects devices that do the same. The counts per namespace are rounded so that a group downloads as many revisions as before, apart from moves.
A fifth of `peak` made 0.9 download requests per commit before, and 0.06 to 0.14 afterwards. **That lowers the CPU time per save by itself**, so a comparison across this change includes it.

## Costs that real devices do not have

In a reconnection storm, 12 of the 48 core-seconds that the load processes spent on connecting were first writes to fresh heap pages, which are expensive in a VM. A worker now fills its heap once before the warm-up.
One large allocation did not work: the collector's goal fell afterwards, and the runtime began to return the pages. Transparent huge pages made no difference above the noise (2.6 and 4.2 s against 3.6 and 4.2 s).

The control group shared processes with the storm, and its saves started up to 3.7 s late (p99). It now has a worker of its own. With that and the [yielding of reconnected devices](reconnection.md#the-storm-on-the-device-channel), its save p99 fell from 2,818 to 145 ms at a fifth of the size.
