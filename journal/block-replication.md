# Block replication

"Busy" figures come from a 32-core machine that ran other work. "Quiet" figures come from an
otherwise idle one at 1349f7c: 10 storage nodes, five voters, TLS, 9,000 saves/s offered for 5 s, profiling
on. Lists of three are three runs. The host stalled the first quiet run of the rows without raw sockets.

## One call per block

With 400 nodes almost no two blocks share a chain, so batches per chain would have one block each.
Each block is one call. The transport coalesces frames per connection and the disk writer shares the fsync.

The partition version is checked after the block is in the index. Repair can therefore install a new
version without waiting for writes in progress, at the price of retrying those writes.

## Chain or parallel writes (quiet)

| Workload | Topology | Gateway CPU ms per save | Storage CPU ms per save | Save p50 ms | Save p99 ms |
|---|---|---|---|---|---|
| `small-write` | chain | 0.54, 0.58, 0.58 | 0.75, 0.78, 0.79 | 41, 12, 11 | 332, 99, 38 |
| | parallel | 0.64, 0.66, 0.67 | 0.42, 0.49, 0.49 | 21, 10, 10 | 101, 55, 89 |
| `block-write` | chain | 0.71, 0.70, 0.69 | 0.94, 0.99, 0.94 | 60, 31, 38 | 141, 60, 185 |
| | parallel | 0.90, 0.89, 0.86 | 0.59, 0.58, 0.57 | 44, 24, 30 | 121, 50, 67 |

On loopback, parallel saves about 0.2 ms per save: 20 gateway connections coalesce better than 90
between nodes. It also triples each gateway's egress, which loopback does not charge for. The chain stays the
default, and `storage.write_topology=parallel` selects the other.

## gRPC or framed TCP (busy)

Commit b1b44df, `experiments/blocktransport`: one hop of the real write message, up to 32 in flight, both ends
in one process on 4 cores. gRPC had a bidirectional stream, a pooled vtprotobuf codec, 64 MiB windows and
256 KiB buffers. It was not run inside a whole cluster. Cells are median CPU µs per block (worst).

| Block | Framed | gRPC | Framed, TLS | gRPC, TLS |
|---|---|---|---|---|
| 2 KiB | 8.4 (8.8) | 21 (25) | 12 (13) | 28 (32) |
| 64 KiB | 140 (140) | 283 (295) | 204 (209) | 455 (467) |
| 4 MiB | 7,000 (7,360) | 13,000 (13,420) | 11,860 (13,640) | 17,930 (19,280) |

## Where a storage node's CPU goes

A 64 KiB save costs hardly more than a small one in plaintext, so messages dominate, not bytes. Of a
profile under small writes, socket writes are 17%, the scheduler 17%, fsync 10%, socket reads 9% and file writes 5%.
The runtime's monitor thread, which profiles do not show, took a further sixth of the process.

| Change (quiet, `small-write`) | Storage CPU ms per save | Kept |
|---|---|---|
| None | 0.75, 0.78, 0.79 | |
| Raw system calls on sockets (`internal/base/netio`) | 0.69, 0.70, 0.68 | Yes |
| Raw, and a timer slack of 0.5 ms | 0.64, 0.64, 0.63 | No: it was set from outside the process |
| Raw, and `GOMAXPROCS=1` | 0.53, 0.51, 0.50 | No: it caps a node at one core |
| Raw, one processor, parallel writes, 10 ms sync interval | 0.26, 0.25, 0.25 | As `--cpus` and settings |

A controller that fitted `GOMAXPROCS` to the scheduling latency (bdbdc13) did settle on one processor.
On the saturated busy machine it gave 0.45 and 0.58 ms against 0.46 and 0.46, so it was removed. It was
not measured on the quiet one.

Ordering chains along a ring of nodes concentrates traffic on fewer connections. In four alternating
busy pairs, write system calls per MB fell from 147, 135, 133 and 147 to 126, 102, 121 and 136. The
other load varied between runs, and the change in CPU was within the noise.

## Hedging

- Sending the bytes again on a timeout multiplies the load when everything is slow. The first hedge
  carries no data: a node attaches it to the write in progress, or answers that it lacks the block.
- Wrong at first: the latency of hedged writes fed the estimate of the hedge delay. Under a one-way
  partition between nodes, a write took 367 ms of simulated time within 15 requests. Only requests that no
  hedge bypassed count now.
- Wrong at first: every bypassed node was avoided. On an overloaded machine, 732 hedges caused 5,032
  standby writes, each of which repair must hand off. With a margin of two more hedge delays, overloaded runs (of another
  workload) had 8 to 1,662 standby writes for 904 to 3,469 hedges.
- Wrong at first: the delay followed the mean, so a disk that slowed gradually was never bypassed. With
  one of five disks slowing from 10 to 307 ms, the mean upload took 96 ms (104 without hedging). Bounding
  the delay by ten times the lower quartile gives 19 ms (busy, one run each). The other figures in this
  file predate that bound.
- A bypassed node still finishes its write. That made a test that corrupts "every" copy flaky: in 15 of 100
  such uploads the late copy survived, and the pin rightly made three intact copies from it. Without hedging, 0 of 100.
- A pin copies a block only after three nodes have answered, so slowness alone copies nothing.

Busy, the storage faults of `failover` at scale 0.15 (1,345 saves/s): a 4 s pause and a kill caused no
error, and the worst second's p99 from the pause onward was 131 ms.

## Targets

| | Result |
|---|---|
| `block-write`, plaintext, raw sockets, quiet | 8,953, 8,994, 9,066 saves/s; p99 53, 58, 78 ms; storage 0.77, 0.76, 0.73 and all servers 1.86, 1.83, 1.77 CPU ms per save. The target is 0.8 |
| 400 nodes, `small-write` at 3,000/s, quiet | Ready in 3.5, 3.0, 2.6 s; p99 143, 54, 40 ms |
| 400 idle nodes, busy | 1.0 core for storage, 1.5 in all |
| 2 GiB through the CLI, busy, one run | Upload 5.9 s and download 10.8 s; with 4 MiB blocks 5.7 s and 9.4 s; no standby write |
