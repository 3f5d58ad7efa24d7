# Measuring video, offices and sites

All figures are single runs on a 32-core machine with 5 to 23 cores of unrelated load, unless stated.

## Problem

The SLO covered acknowledgements and entries, but not bytes. A run at 400 storage nodes could have 185,244 failed downloads without that being a missed limit.
Every device had one namespace and a loopback connection, so nothing could show what a scheduler, streaming sync, an office cache or a second site would gain.

Reading the download path found four more errors of measurement:

- A small file in the same delivery as a large one was timed until the large one had arrived.
- A large file was fetched in one request at a time, where sync has eight in flight. Behind a link, each request would add a round trip.
- A download counted in the second in which it ended, so a stall of ten seconds showed as one. A quick failure counted as a quick download.
- The content of an entry that never arrived had no sample.

## Decisions

**An injected round trip is subtracted once from each small save.** Offices differ by 230 ms, so one raised limit for a whole run would excuse the near ones.
Subtracting each round trip that a save really makes would reward a protocol for making more. With `agency` on the servers of 247be6d, without its fault
and for 6 s, `save_ms.p99` was 303 and `adjusted_save_ms.p99` 52. Entries and downloads get no allowance: their p99 was 130 and 404 ms.

**A handover starts at the files' modification time,** which the writer sets to the save's intended start. It needs no table of saves, and works for
watchers on another worker. A copy keeps the time of its source and uploads nothing, so its path has a prefix that excludes it.

**A link is emulated inside the worker,** behind the SDK's dial function. The alternatives were not built:

| Option | Why not |
|---|---|
| `netem` in a network namespace | It has real TCP, but needs privileges on every load machine and in CI |
| A proxy process for each link | Each byte crosses two more sockets on cores that the servers share, and separately started workers would have to find it |
| A share of the rate for each worker | One worker could not use what another leaves idle, which is the point of a shared link |

Each connection has one segment in the link's queue, so a small request passes a bulk transfer on another connection, but not one on its own.
Ten devices behind 1 Gbit/s at 80 ms fetched one file of 100 MB in 8.5 s, against a floor of 8.0 s, and 955 MiB crossed the link for 954 MiB of content.
The SDK paces transfers by the kernel's round-trip time, which is that of loopback, so `netio.Conn` adds the emulated one.

There are two costs. The model has no loss, slow start or window limit, so it cannot judge a change to the number of TCP connections. And groups that are
connected through links share one worker: `agency` takes 2.5 cores there for 641 devices, 990 saves/s and 4,000 downloads/s.

**Namespaces that share devices have the same members.** A worker can then still check every history on one clock. Overlapping memberships would connect all namespaces.

**A site is two failure domains,** defined only in `listSites`. Domains go to sites in turn, because gateways go to domains in turn: adjacent pairs would put two of three gateways in one site.

## Cost

`peak` at 900 saves/s, with 200 watchers in its largest namespace and no fault, ran alternately three times. The generator took 0.85, 1.01 and 0.96 ms of CPU per save before, and 0.84, 0.87 and 0.94 ms afterwards.
