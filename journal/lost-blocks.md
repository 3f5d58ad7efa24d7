# Recording and restoring lost blocks

## Problem

Reconciliation compares holders with each other, so three empty disks agree and the cluster was `healthy`, even after `fsck` had listed the loss.
Reads answered `internal`, which the SDK retried for 30 s. Devices that held the bytes did nothing. In the other direction, `fsck` and pins called a block lost
when its holders were only paused. And a copy, restore or edit pinned its blocks from the index, so it was acknowledged with one valid copy or none.

## Where the record lives

| Option | Verdict |
|---|---|
| The control leader's memory | Says `healthy` after each election until it has checked everything again |
| All hashes in the cluster map | One partition of 3 PB has 180,000 blocks of 4 MiB, and every node receives the map. With a cap, blocks that nobody holds would hide those that somebody does |
| Hashes in the shards; a count, 20 names and the suspect partitions in the map | Chosen. The shard joins them with its references, and health needs no shard |

One monitor writes the records. Everything else (reads, `fsck`, scrub, a restore) only marks partitions as suspect, which is replicated and already unhealthy.
A check adds records from the indexes, but removes them only after reading a copy: quarantine does not survive a restart.

## How devices learn

| Option | Verdict |
|---|---|
| A journal entry | Takes a `seq` in the user's history for something that is no change |
| A field in the heartbeat | The binary heartbeat is four zero bytes, which released clients depend on |
| Polling a version that the gateway has in its map | Chosen. 60,000 devices every 20 s are 3,000 requests a second, with no shard read. Their cost on `peak` is not measured. A multiplexed device channel should push the version |

The server names path, offset and hash. The device then needs no sync state and no particular chunker, and the hash decides whether it has the bytes.

## Carried-over blocks

Verifying everything would make a small edit of a 100 GB file read 300 GB. A commit verifies 16 MiB, and the holders queue the rest for their scrubbers.
While a holder is down, a put still gets `missing_blocks`, because its device can send the bytes to the standbys. A copy or restore has no bytes and gets 503.

## fsck

It reread a whole page of every shard's references for each partition with a suspect. It now asks each shard about 2,048 suspects at a time.
It waits 15 s for an absent holder, but only if copies are lacking. Not waiting for nodes that are `out` was a wrong guess: holders of a last copy are replaced within seconds.

## Delayed writes and GC

A node stamped a request with its own epoch, so a delayed write looked like a new upload, and a mark could not see a write that was waiting for its fsync.
Refusing every request below the node's epoch would stop a gateway whose map is a moment old. Instead the stamp is the sender's epoch, and a mark refuses
and awaits older requests. The shards refuse those pins from then on anyway.

## Found late

- A loss in the middle of a download still took 30 s to fail. The gateway aborted the response with the previous block in its buffer, so each retry began too early. It now flushes first.
- In the sync client, one lost block failed every file of its batch. It now fails only its own.

With 3,048 blocks on five local nodes, on a loaded machine, `tessera fsck` took 0.16 to 0.77 s while intact. With every block lost it took 1.24 to 1.30 s on 596f63c, and 0.68 to 0.87 s afterwards.
