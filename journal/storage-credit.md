# Credit from the disks

## Problem

`workloads/render-storm.json` adds 2.5 GB of renders to 200 small saves per second, on six disks of 40 MiB/s. In 247be6d, 1,091 small saves and 26 renders failed, and the disks wrote 4.5 times the uploaded bytes.

- Blocks of 4 MiB and small saves shared one FIFO queue at each disk.
- Three limits in the gateway (on saves, on each transfer, and on bulk bytes) each inferred a size from latency. None knew a disk's queue, and uploads of blocks passed only the last.
- The timeout and the hedge delay included the time in those queues. A saturated cluster therefore looked like a set of slow nodes, and received extra copies.

## Design

[The manual](../docs/contributors/scheduler.md#disks-and-links) describes the result. These choices were made by reasoning, and the alternatives were not built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who sizes a gateway's window at a disk? | The disk, from its rate and the bytes of the other gateways | The gateway, from latency. A chain's latency does not say which disk is full, and gateways do not converge to equal shares |
| What limits a slow link? | One window for the gateway | One for each node. With 400 nodes, one block for each is 40 s of a 100 Mbit/s link |
| What waits for credit? | A group of up to 4 MiB | Each block. With 64 KiB blocks the queue has thousands of entries to scan at each acknowledgement |
| How do small writes pass a large block? | They get an fsync of their own before it | A second open segment, written in slices. It would remove the wait for one block, which is 27 ms on a disk of 150 MiB/s, but recovery and the trash log assume one order of records |
| What is a slow node? | One whose write was overtaken eightfold, or is silent | One that reports a low rate. With group commit, the rate of an unsaturated disk is only its load |

## Wrong guesses

- A queued write first expired 10 s after its arrival. On uniformly slow disks that refused writes for which the gateway still waited, and 9 to 11 of 24 blocks went to a standby in a simulation. It now expires only if the disk finished nothing for that long.
- A block joined the interactive batch if half of it fitted the limit. Small saves then waited for two blocks, and their p99 was 228 ms in one run on a shared machine.
- Reads were hedged when none had finished for a second. Three connections that share a slow link finish nothing for longer than that, so the test is now whether bytes arrive.
