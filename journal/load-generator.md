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
