# Where the manual promises less than the requirements

A comparison of the product's requirements with the manual of 596f63c found twelve such places. This is what became of each.

## No fix is possible

| Limit | Why |
|---|---|
| A read needs a quorum of its shard | Without one, no node can know the current revision, or that the reader is still a member. The requirements promise reads with two copies of a *block* lost, and that holds |
| Commits survive only two lost or old disks of five voters | A commit is acknowledged by three. No protocol keeps it if all three forget it, and waiting for more would stop saves at one or two failures |
| A restore or a forced recovery starts a new order | Both run only after entries are lost, and a device may have seen those. Its cursor is refused, so it does not move backward unnoticed |
| A live majority can wait after restarts | A restarted voter cannot tell that its disk is old. Counting it anyway [loses commits](restart-recovery.md), and the requirements permit delay |
| 5 s covers the entry, not the download | The size of the file and the device's link decide that time |

## Kept on purpose

| Limit | Why |
|---|---|
| `tessera purge` erases revisions | It is off by default, and never silent |
| Repair starts 10 minutes after a node stops answering | A restarting node has lost nothing, and repair traffic is one of the three failures that the requirements name. A partition with one copy waits 1.25 s, or 15 s in a mass failure |
| A move or a deletion confirms no block | It adds no reference. Confirming would read a whole tree for one rename |

## Narrowed, but not ended

| Limit | State |
|---|---|
| Reused blocks were confirmed from the index | Up to 16 MiB are now verified before the acknowledgement, and the rest afterwards. Verifying all would read a 100 GB file three times for each small edit, and [already saturated hard disks](bugs/C61-seeks-of-verified-pins.md) for small files |
| An application can save from a stale buffer | The server cannot see this. Sync on Linux now tracks what was read. The README's known issues list what it misses |
| 5 s did not hold on a saturated machine | Servers now [delay or refuse saves](bugs/C27-late-deliveries-under-overload.md). That was measured at a tenth of the size |

## Not done

There is no phone client, the client has never run on macOS, and no run had 3 PB. Each needs a new feature or other hardware.
