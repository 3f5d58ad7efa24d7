# Hung disk reads

The watchdog timed only writes. Timing reads too was one of four changes.

**Recovery probe.** A probe that only writes succeeds as soon as the last hung read ends, so the node would alternate between up and down and never go `out`.
It now evicts its file from the page cache and reads it. ZFS has its own cache, which that may not reach.

**Threads and memory.** The byte budgets looked sufficient, but charged 1 KiB for a request that holds a goroutine and a thread, and nothing for the buffer that verifies
a stored copy. The Go runtime exits at 10,000 threads. `TestHungReadsHoldBoundedThreadsGoroutinesAndMemory` sends requests to a simulated hung disk until the node refuses one
(single runs; memory is heap and stacks, sender included):

| Request | Version | Reads at the disk | Goroutines | MiB |
|---|---|---|---|---|
| Read of 100 bytes | Before | 119,410 | 119,447 | Not measured |
| | After | 128 | 16,223 | 80 |
| Write without data | Before, 8 KiB block | 250,640 | 250,677 | 3,707 |
| | After, 64 KiB block | 128 | 32,614 | 162 |

Reads beyond 128 wait before they allocate. Refusing them in the store was rejected: a failed verification means "no copy" to its callers.

**Leadership.** I expected suspended heartbeats to replace a metadata node. In the first test with real processes nothing was replaced in 57 s: the control leader
kept sending Raft heartbeats but changed the map no more. A leader now hands over when a read is 2 s old. The age of the running apply task would have needed no new input,
but a long command or CPU overload delays it on every replica, which would cause useless transfers. In six runs both faulty nodes were replaced. The slowest save took 2.1 s in one, and under 60 ms in the others.

Until the node is `down`, gateways still send it reads, and each uncached one costs a hedge delay.
