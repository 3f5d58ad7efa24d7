# Resuming TLS sessions between nodes

## Problem

When 80 of 400 storage nodes died, handshakes took 44% of the CPU time of the others. A node has up to four connections to each peer, and each made a full handshake.

## Options

CPU time of both ends for one handshake over loopback, in three alternating runs of 200 on a loaded machine:

| Handshake | ms |
|---|---|
| Full | 1.63, 1.27, 1.57 |
| Resumed (chosen) | 1.03, 0.60, 0.79 |
| Full, with X25519 instead of the post-quantum hybrid | 1.42, 1.13, 1.16 |

Dropping the hybrid gains little, and gives up its protection of recorded traffic. A ticket key that all nodes share would make first contacts cheap too, but any node could then pose as any other ([ticket-keys.md](ticket-keys.md)).

## Decision

Each process has random ticket keys of its own, and caches one session for each address. Every connection to a peer after the first then costs half.

First contacts are as expensive as before, and so are connections that are dialed at the same instant. The effect on a mass failure was not measured, and is less than half. Bounding each node's peers would remove the first contacts, and was not built.
