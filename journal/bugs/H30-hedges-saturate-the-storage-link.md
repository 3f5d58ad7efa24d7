# H30: large blocks time out on a saturated link between gateway and storage

**Found by** an independent test of the servers, with 4 MiB blocks.

**Symptom.** A single `PUT` at 100 Mbit/s, or `GET` at 40 Mbit/s, always failed. At 1 Gbit/s, 96 concurrent readers lost 135 and 164 of 576 downloads, and the link carried 3.5 times the delivered bytes.

**Cause.** The hedge delay and the timeout include the wait on the gateway's own link. One transfer queued 32 or 64 MiB, and hedges multiplied that.

**First fix, since replaced.** A transfer starts with 8 MiB in flight, and grows only while its blocks take less than 1 s. Hedges of large reads share 20 MiB, unless a read is twice as old as the highest recent latency, or has used half its timeout.

**Cost.** A transfer needs two or three round trips to reach its former window. A large read beyond the budget waits 1 s for a paused node, or longer if other reads are slow. Throughput was not measured.

`test/repro/delivery/H30-concurrent-*` still failed:

| A hedge beyond the budget needs | Failed of 576 | Bytes on the link per delivered byte |
|---|---|---|
| Twice the latest latency | 48 | 1.6 |
| Twice the highest recent latency | 14, 22 | 1.1 |
| That, or half the timeout (chosen) | 2, 14 | 1.1 |

**Fix.** The window belongs to the gateway's link instead of each transfer, a hedge needs evidence that one node is slow, and a timeout runs from the last progress ([storage-credit.md](../storage-credit.md)).
No download of 576 fails, and the link carries 1.02 bytes per delivered byte.

**Tests.** `TestTransfersOnASlowLinkSendEachBlockOnce`, `TestUploadDoesNotTimeOutBehindItsOwnBlocks`, `TestHedgesDoNotSaturateTheLinkOfTheReader`, `TestReadsBeyondTheHedgeBudgetBypassTwoPausedHolders`, and `test/repro/delivery/H30-*`.
