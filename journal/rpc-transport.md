# Transport between nodes

## Problem

A save crosses three storage hops and several Raft hops, within a budget of 1.7 ms of CPU for everything at 18,000 saves/s on 32 cores. The design started from grpc-go streams.

## Options

The roofline survey that preceded the project gave, in µs of CPU per call on both sides:

| Transport | 200 B | 64 KiB | 64 KiB, TLS |
|---|--:|--:|--:|
| Length-prefixed TCP | 24 | 52 | 176 |
| grpc-go bidirectional stream | 19 | 138 | 244 |
| grpc-go unary | 43 | 192 | 287 |

gRPC is competitive only on streams, where the application has to match replies to requests itself. That is most of what a transport does. Using gRPC for metadata and frames for blocks would have meant two listeners, two TLS setups and two fault injection points.

## Decision

One framed transport, `internal/transport/rpc`, for everything. The gRPC variant of block writes was built and measured afterwards; see the block store's journal entries.

The jump from 52 to 176 µs under TLS is far more than AES-GCM costs. `crypto/tls` makes one system call per 16 KiB record, so `internal/base/netio` sits beneath it and gathers records. That layer was in from the first commit and its own gain was not measured.

Liveness counts silent ticks and not elapsed time, so a process that was itself paused does not close every connection when it resumes.
