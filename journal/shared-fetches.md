# One fetch per block at a gateway

## Problem

In a load test, 500 downloads of one 200 MB file read it from storage about 50 times. Concurrent misses already shared a fetch. The cause was the size:
the cache held 128 MiB in least-recently-used order, and readers that drift apart by more than that miss in turn.
Two smaller faults: the fetch ran under its first reader's context, so a cancellation restarted it, and every miss allocated and zeroed 4 MiB.

## Options

| Option | Verdict |
|---|---|
| Hold fast readers back until slow ones catch up | One slow link would stall everybody. Not built |
| Keep the blocks that running downloads will need | The SDK asks for 4 MiB at a time, so the gateway does not know them. Not built |
| A larger plain cache | One large download would grow every gateway to the full size, and evict the shared file. Not built |
| Spill to disk | Gateways have no data disk, and a purge would have to reach it. That is the [office cache](office-cache.md) |
| **1 GiB, of which blocks with one reader take 128 MiB** | Built |

A block counts as shared from its second request, also if that comes after its eviction: the cache remembers 2,048 evicted keys. Idle entries expire after a minute.
Readers hold leases. A fetch is cancelled with its last lease, and an evicted buffer returns to the pool. A buffer whose write failed is not recycled,
because a write of HTTP/2 can return while the connection still reads it.

## Results

`scripts/measure-media fan-out`: 500 `curl` processes of one user start within 2 s and compare every byte. One run each on a loaded machine, so only the counts matter.

| | Read from storage | Peak memory of the gateway |
|---|--:|--:|
| Before | 0.75 GiB, 4.0 times the file | 377 MiB |
| After | 0.19 GiB, once | 344 MiB |

This workload does not reproduce the 50 reads, probably because readers on loopback stay close together. A unit test on a fake clock spreads 500 readers over the whole file,
beside a stalled reader and a scan, and requires one fetch per block.

## Limits

Readers that are more than `gateway.cache_size` or a minute apart fetch again. Ranges share a fetch only if they cover the same pieces, or the whole block is cached.
Each download reserves its current block in `gateway.buffer_size` even if it shares that block, so beyond about 128 large downloads of one user the others wait or get status 429.

The first client of this workload was 500 Python threads. It used over 380 CPU seconds in 45 s without finishing, and made a whole series of runs time out.
